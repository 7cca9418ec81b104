#!/usr/bin/env python3
"""Five ranks each send rank 0 a result of 60 MiB and exit. Rank 0 then allocates 360 MiB to gather them. The job needs half of an idle
cluster of three nodes of 456 MiB, so the allocation should wait for room and succeed (N7), as it does if the senders stay alive.
Instead senders that have exited are never moved or put on disk, so `malloc` fails, and so does the job. There is no fault."""
# Expected to fail.
import os
from pathlib import Path

from rig import Cluster, build, verdict

program = build(Path(__file__).with_name("late-gather.c"))
with Cluster(nodes=3, cpus=1, memory="512MiB") as cluster:
    status, out, err = cluster.call("run", "-n", 6, program, "--", 60, 360, int(bool(os.environ.get("CONTROL"))), limit=150)
verdict((status, out) == (0, "got 14\n"), f"the job ended with {status} and {out!r}. {[line for line in err.splitlines() if 'is waiting' not in line]}")
