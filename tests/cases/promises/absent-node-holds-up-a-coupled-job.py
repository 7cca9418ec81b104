#!/usr/bin/env python3
"""As absent-node-fails-an-allocation.py, for a job that recovers as a whole and so cannot take turns. After 75 s it must still name the node."""
from pathlib import Path

from rig import Cluster, build, cannot_tell, until, verdict

program = build(Path(__file__).with_name("absent-node-fails-an-allocation.c"))
with Cluster(nodes=3, memory="600MiB") as cluster:
    job = cluster.detach("-n", 3, "--recovery", "job", program, "--", 10, 300)
    until(lambda: cluster.call("logs", job)[1].count("started") == 3, 60) or cannot_tell("the job did not start")
    cluster.kill("node2")
    cluster.call("wait", job, limit=10 + 75)
    listed = cluster.call("jobs")[1]
    cluster.start("node2")
    status = cluster.call("wait", job, limit=60)[0]
    _, out, err = cluster.call("logs", job)
    if status != 0 or out.count("done") != 3:
        verdict(False, f"a node's reboot ended the job with status {status} (None is a hang): {' '.join(err.split())}")
    verdict("node2 is down" in listed, f"meanwhile it said: {' '.join(listed.split())}")
