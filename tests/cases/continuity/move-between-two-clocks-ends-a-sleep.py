#!/usr/bin/env python3
"""Of two machines one is an hour ahead, so neither can be put right. A sleeper with a watchdog is moved to and fro, and must sleep on."""
from rig import verdict
from stepped_clocks import SteppedCluster

cluster = SteppedCluster(nodes=2, only=["node1"])
cluster.step(3600)
with cluster:
    cluster.call("drain", "node1")
    job = cluster.nap(600, 900)
    cluster.call("undrain", "node1")
    for _ in range(4):
        cluster.move_away(job)
    status = cluster.call("wait", job, limit=5)[0]
verdict(status is None, f"its status is {status} (None is asleep)")
