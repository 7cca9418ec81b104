#!/usr/bin/env python3
"""A program maps a file of its own for reading, unmaps it, and later copies a larger one over it with `copy_file_range`. Then its node crashes.
The thread should be replayed, and the job succeed. It fails with 125 for having "made other calls", and its files are lost,
though the program is deterministic (B16, F1).

CONTROL=1 leaves out the mapping."""
# Expected to fail.
import os

from file_steps import await_line, fetches_whole, owner, start
from rig import Cluster, verdict

with Cluster(nodes=3, cpus=1) as cluster:
    look = "" if os.environ.get("CONTROL") else "map out"
    job = start(cluster, f"write /tmp/new 30 write /tmp/other 40 write out 1 {look} copy /tmp/new out say copied sleep 8 read out 30")
    await_line(cluster, job, "copied")
    cluster.kill(owner(cluster, job))
    status, _, err = cluster.call("wait", job, limit=120)
    is_whole, said = fetches_whole(cluster, job, 30)
    verdict(status == 0 and is_whole, f"the job had status {status}: {err.strip()!r}; {said}")
