#!/usr/bin/env python3
"""Both nodes that hold a finished job's large file are down: one is only switched off, and the other has lost its disk. The operator forgets the first.

`forget` should need `--force`, since that node may have the last good copy. It is accepted, because the other holder is counted although it is down.
When the forgotten node starts again, with its disk whole, it is told to delete the file. With CONTROL=1 nothing is forgotten.
"""
from operator_rig import (
    CONTROL,
    fetch_fault,
    finished_job,
    nodes_with_volumes,
    states,
    wait_until_up,
)
from rig import Cluster, cannot_tell, until, verdict

MIB = 64
with Cluster(nodes=3) as cluster:
    job = finished_job(cluster, MIB)
    sound, broken = nodes_with_volumes(cluster)
    cluster.kill(sound, broken)
    cluster.wipe(broken)
    until(lambda: list(states(cluster).values()).count("down") == 2, 30) or cannot_tell("the nodes stayed up")
    status = None if CONTROL else cluster.call("forget", sound)[0]
    cluster.start(sound, broken)
    wait_until_up(cluster, sound, broken)
    cluster.call("health", "--wait", limit=40)
    fault = fetch_fault(cluster, job, MIB)
    verdict(not fault, f"`forget` had status {status} with no --force, and with both nodes back {fault}" if fault else "the file is whole")
