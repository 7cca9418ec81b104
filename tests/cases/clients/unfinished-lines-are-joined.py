#!/usr/bin/env python3
"""Each of three ranks prints a number with no newline, and exits. The output must not show one longer number."""
from rig import SCRATCH, Cluster, build, verdict

(SCRATCH / "number.c").write_text('#include <stdio.h>\nint main(void) { printf("12"); }')
with Cluster(nodes=2) as cluster:
    status, out, _ = cluster.call("run", "-n", 3, build(SCRATCH / "number.c"))
verdict((status, out) == (0, "12\n12\n12"), f"status {status}: {out!r}")
