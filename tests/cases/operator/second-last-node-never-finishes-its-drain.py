#!/usr/bin/env python3
"""A node that gets SIGTERM drains itself and then exits, also if it leaves one machine, which runs a thread, and holds a large file.

Cause: each `Done` made the leader forget what had been read back. Its next answer was `UnderWay`, at which the node forgot the checkpoint that it waited for.
With CONTROL=1 the file is small.
"""

from pathlib import Path

import operator_rig
from operator_rig import CONTROL, finished_job, stop, wait_for_line
from rig import Cluster, build, cannot_tell, verdict

cluster = Cluster(nodes=2)
with cluster:
    finished_job(cluster, 1 if CONTROL else 40)
    job = cluster.detach(build(Path(operator_rig.__file__).with_name("ticker.c")))
    wait_for_line(cluster, job, "tick 6")
    if cluster.call("health", "--wait")[0] != 0:
        cannot_tell("the cluster did not become healthy")
    stop(cluster, "node0")
    why = cluster.log("node0").rpartition("this node is stopping: ")[2].partition("\n")[0]
    verdict(why == "it is drained", f"the node stopped because {why}")
