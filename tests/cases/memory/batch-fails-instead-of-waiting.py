#!/usr/bin/env python3
"""Twelve jobs of one tenant each need 150 MiB for a few seconds, and four fit at once. The others must wait, and say for what."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Cluster, until, verdict
from ring_jobs import RING, demand, demand_right_end

with Cluster(nodes=2, memory="400MiB") as cluster:
    jobs = [cluster.detach(RING, "--", 150, 4, 1000) for _ in range(12)]
    is_explained = until(lambda: any("a request for memory" in (it["waiting"] or "") for it in cluster.listing("jobs")), 10)
    for job in jobs:
        demand_right_end(cluster, job, 1, 4)
    demand(is_explained, "no job said that it waited for memory")
verdict(True, "all 12 jobs succeeded")
