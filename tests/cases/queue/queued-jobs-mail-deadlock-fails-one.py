#!/usr/bin/env python3
"""Two queued jobs each fit the quota alone, with their mail. Together they lack room for their messages, so one should give way. None may fail.
CONTROL=1 runs one at a time."""
import os
from pathlib import Path

from rig import Cluster, build, verdict

SWAP = build(Path(__file__).with_name("swap.c"))
with Cluster(nodes=2, cpus=2) as cluster:
    cluster.call("tenant", "add", "lab", "--max-memory", "300MiB")
    jobs = []
    for _ in range(2):
        after = ["--after", jobs[-1]] if jobs and os.environ.get("CONTROL") else []
        jobs.append(cluster.detach("--tenant", "lab", "--queue", *after, "-n", 2, SWAP))
    ends = [cluster.call("wait", job, limit=100) for job in jobs]
verdict(all(it[0] == 0 for it in ends), f"{ends}")
