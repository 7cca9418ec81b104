#!/usr/bin/env python3
"""Clocks are set an hour forward while the cluster is up. Stopping all of it later, and starting it again, must not fire `alarm(900)`."""
from rig import cannot_tell, until, verdict
from stepped_clocks import NAPPER, SteppedCluster

with SteppedCluster() as cluster:
    job = cluster.detach("--checkpoint-every", "never", NAPPER, "--", 100000, 900)
    until(lambda: "asleep" in cluster.call("logs", job)[1], 60) or cannot_tell("the job did not start")
    cluster.step(3600)
    until(lambda: all("most machines' clocks" in cluster.log(node) for node in cluster.nodes), 90) or cannot_tell("the nodes kept their time")
    until(lambda: any(node["counters"]["checkpoints"] for node in cluster.listing("nodes")), 30)
    cluster.kill(*cluster.commands)
    cluster.start(*cluster.commands)
    until(lambda: cluster.call("run", "-n", 3, NAPPER, "--", 1)[0] == 0, 90) or cannot_tell("the cluster did not come back")
    status = cluster.call("wait", job, limit=10)[0]
verdict(status is None, f"its status is {status} (None is asleep)")
