#!/usr/bin/env python3
"""A user suspends a job that has files, fills the cluster with another, and cancels the first. Had it been resumed it would get a turn after
a minute, so the cancel must deliver its files by then too."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import SCRATCH, Cluster, verdict
from ring_jobs import demand, info, start

with Cluster(nodes=2, memory="450MiB") as cluster:
    job = start(cluster, 1, 200, 10**6, 100, options=("--env", "FILES=1"))
    demand(cluster.call("suspend", job)[0] == 0, "the job was not suspended")
    start(cluster, 2, 330, 10**6, 100)
    status = cluster.call("cancel", job, limit=100)[0]
    demand(status == 0, f"the cancel had status {status} (None is a hang): {info(cluster, job)['waiting']}")
    verdict(cluster.call("fetch", job)[0] == 0 and (SCRATCH / "rank-0").exists(), "the job ended, and its file was asked for")
