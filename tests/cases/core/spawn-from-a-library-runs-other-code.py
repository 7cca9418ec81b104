#!/usr/bin/env python3
"""A dynamically linked program calls `tw_main`, and a shared library of its own calls `tw_spawn` on one of the library's functions. The child should run that
function, and the join should give 144 (S5, N1). Instead the child jumps to the same offset in the executable, and runs whatever lies there.
With CONTROL=1 the library's code is linked into the same dynamic executable."""
# Expected to fail.
import os
import subprocess
from pathlib import Path

from rig import SCRATCH, Cluster, verdict

program, gcc = SCRATCH / "squares", ["gcc", "-O2", "-fPIC", "-Icrates/sdk/include", Path(__file__).with_name("squares.c")]
if os.environ.get("CONTROL"):
    subprocess.run([*gcc, "-DLIBRARY", "-DPROGRAM", "-o", program], check=True)
else:
    subprocess.run([*gcc, "-DLIBRARY", "-shared", "-o", SCRATCH / "libsquares.so"], check=True)
    subprocess.run([*gcc, "-DPROGRAM", f"-L{SCRATCH}", f"-Wl,-rpath,{SCRATCH}", "-lsquares", "-o", program], check=True)
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call("run", program)
verdict((status, out) == (0, "144 (no error)\n"), f"the status is {status}, and the square of 12 is {out.strip()}")
