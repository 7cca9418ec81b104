#!/usr/bin/env python3
"""Two jobs each have 40% of the memory, and then each asks for 30% more. One must give way, whether or not they have the same tenant."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Cluster, verdict
from ring_jobs import demand_right_end, start

with Cluster(nodes=2, memory="400MiB") as cluster:
    cluster.call("tenant", "add", "other")
    for rival, recovery in ("default", "thread"), ("other", "thread"), ("other", "job"):
        jobs = [start(cluster, 2, 135, 12, 500, 100, options=("--tenant", it, "--recovery", recovery)) for it in ("default", rival)]
        for job in jobs:
            demand_right_end(cluster, job, 2, 12)
verdict(True, "every job ended")
