#!/usr/bin/env python3
# Expected to fail.
"""Clocks are set an hour forward while the cluster is up and a job is suspended. A later restart must not fire its `alarm(900)`."""
import time

from rig import cannot_tell, until, verdict
from stepped_clocks import NAPPER, SteppedCluster

with SteppedCluster() as cluster:
    job = cluster.detach(NAPPER, "--", 100000, 900)
    until(lambda: "asleep" in cluster.call("logs", job)[1], 60) or cannot_tell("the job did not start")
    cluster.call("suspend", job)
    cluster.step(3600)
    until(lambda: all("most machines' clocks" in cluster.log(node) for node in cluster.nodes), 90) or cannot_tell("the nodes kept their time")
    time.sleep(5)
    cluster.kill(*cluster.commands)
    cluster.start(*cluster.commands)
    until(lambda: cluster.call("run", "-n", 3, NAPPER, "--", 1)[0] == 0, 90) or cannot_tell("the cluster did not come back")
    cluster.call("resume", job)
    status = cluster.call("wait", job, limit=10)[0]
verdict(status is None, f"its status is {status} (None is asleep)")
