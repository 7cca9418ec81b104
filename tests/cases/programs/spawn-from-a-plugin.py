#!/usr/bin/env python3
"""A program opens a library with `dlopen`, and that spawns one of its own functions. The child must load the library, and run the function."""
import subprocess
from pathlib import Path

from rig import SCRATCH, Cluster, verdict

(SCRATCH / "host.c").write_text(r"""
#include <dlfcn.h>
#include <tidewater.h>
int main(void) {
    tw_main();
    int64_t result;
    int (*square)(int64_t, int64_t *) = dlsym(dlopen("./plugin.so", RTLD_NOW), "square_elsewhere");
    return square(12, &result) || result != 144;
}
""")
gcc = ["gcc", "-O2", "-fPIC", "-Icrates/sdk/include"]
subprocess.run([*gcc, Path(__file__).parent.parent / "core/squares.c", "-DLIBRARY", "-shared", "-o", SCRATCH / "plugin.so"], check=True)
subprocess.run([*gcc, SCRATCH / "host.c", "-o", SCRATCH / "host"], check=True)
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call("run", "--input", "plugin.so", SCRATCH / "host")
verdict(status == 0, f"the job ended with {status}: {err[-300:]!r}")
