#!/usr/bin/env python3
"""Two of three nodes hold a finished job's large file. The third is rebooting just when the operator drains those two, in order to retire them.

`drain` should return 0 only once the node's copies are elsewhere, so that any number of drained nodes may be switched off together (CHANGELOG).
It may wait or fail until then. Instead both drains return 0 at once, with no copy made and no word said. The drained nodes are switched off,
and the file is gone with them. With CONTROL=1 the third node stays up.
"""
from operator_rig import (
    CONTROL,
    fetch_fault,
    finished_job,
    nodes_with_volumes,
    states,
    stop,
    wait_until_up,
)
from rig import Cluster, cannot_tell, until, verdict

MIB = 64
with Cluster(nodes=3) as cluster:
    job = finished_job(cluster, MIB)
    holders = nodes_with_volumes(cluster)
    len(holders) == 2 or cannot_tell(f"the file lies on {holders}")
    (third,) = set(cluster.nodes) - set(holders)
    if not CONTROL:
        cluster.kill(third)
        until(lambda: states(cluster)[third] == "down", 30) or cannot_tell("the third node stayed up")
    cluster.call("health", "--wait")[0] == 0 or cannot_tell("health was not content")
    for name in holders:
        status, out, err = cluster.call("drain", name, limit=30)
        print(f"drain {name}: status {status}, saying {out + err!r}")
        if status != 0:
            verdict(not CONTROL, "the drain did not claim to be done")
    stop(cluster, *holders)
    if not CONTROL:
        cluster.start(third)
    wait_until_up(cluster, third)
    fault = fetch_fault(cluster, job, MIB)
    verdict(not fault, f"both drains returned 0, and with those nodes off {fault}" if fault else "the file outlived the drained nodes")
