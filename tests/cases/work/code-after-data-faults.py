#!/usr/bin/env python3
"""A static program runs as it does natively, even if it has code after its data, as optimisers and packers leave it.

With CONTROL=1 the linker puts the code where it likes."""
import os
import subprocess
from pathlib import Path

from rig import Cluster, build, cannot_tell, verdict

FLAGS = [] if os.environ.get("CONTROL") else ["-Wl,--section-start=apart=0x800000"]
PROGRAM = build(Path(__file__).with_name("laid-out-otherwise.c"), *FLAGS)
if subprocess.run([PROGRAM], capture_output=True, check=False).stdout != b"7\n":
    cannot_tell("it fails natively too")
with Cluster(nodes=2) as cluster:
    status, out, err = cluster.call("run", PROGRAM)
verdict((status, out) == (0, "7\n"), f"status {status}, the output {out!r}, and {err[-200:]!r}")
