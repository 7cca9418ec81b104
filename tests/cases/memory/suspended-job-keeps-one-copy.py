#!/usr/bin/env python3
"""Two jobs, with either kind of recovery, are suspended while every node loses its disk, one after another. Both must go on to the right answer."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Cluster, verdict
from ring_jobs import demand, demand_right_end, start

with Cluster(nodes=3) as cluster:
    jobs = [start(cluster, 3, 10, 400, 10, options=("--recovery", it)) for it in ("thread", "job")]
    for job in jobs:
        demand(cluster.call("suspend", job)[0] == 0, "a job was not suspended")
    for node in cluster.nodes:
        cluster.kill(node)
        cluster.wipe(node)
        cluster.start(node)
        status, out, _ = cluster.call("health", "--wait")
        demand(status == 0, f"the copies that {node} had were not made again: {' '.join(out.split())}")
    for job in jobs:
        cluster.call("resume", job)
        demand_right_end(cluster, job, 3, 400)
verdict(True, "nothing was lost")
