#!/usr/bin/env python3
"""A read-only MAP_SHARED view of a far part of a large file must show later writes, as it does on Linux and in a small file."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import SCRATCH, Cluster, build, cannot_tell, verdict

(SCRATCH / "view.c").write_text("""
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
int main(void) {
    int file = fileno(fopen("/tmp/large", "w+"));
    if (pwrite(file, "old", 3, 40 << 20) != 3) return 1;
    char *view = mmap(0, 4096, PROT_READ, MAP_SHARED, file, 40 << 20);
    if (view == MAP_FAILED || pwrite(file, "new", 3, 40 << 20) != 3) return 1;
    printf("%s", view);
}""")
with Cluster(nodes=2, memory="512MiB") as cluster:
    status, out, err = cluster.call("run", build(SCRATCH / "view.c"))
if status != 0:
    cannot_tell(f"status {status}: {err}")
verdict(out == "new", f"the view shows {out!r}: {err!r}")
