#!/usr/bin/env python3
"""A tenant may have 5 threads. While all nodes are down after a SIGTERM, it submits three plain jobs of two. The third must be refused."""
from rig import Cluster, cannot_tell, until, verdict

with Cluster() as cluster:
    cluster.call("tenant", "set", "default", "--max-threads", 5)
    for node in cluster.nodes:
        cluster.running[node].terminate()
        cluster.running.pop(node).wait()
    until(lambda: all(it["state"] == "down" for it in cluster.listing("nodes")), 60) or cannot_tell("the nodes did not go down")
    statuses = [cluster.call("run", "--detach", "-n", 2, "sleep", "--", 999)[0] for _ in range(3)]
    cluster.start(*cluster.nodes)
    have_started = until(lambda: [it["state"] for it in cluster.listing("jobs")].count("running") == 2, 60)
verdict(statuses == [0, 0, 125] and have_started, f"the submissions gave {statuses}; two have started: {have_started}")
