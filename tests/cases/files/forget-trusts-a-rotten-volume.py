#!/usr/bin/env python3
"""A finished job's large file lies on both nodes of a cluster. One is switched off with its disk intact, and the other's copy has a few
rotten bytes. `forget` should read that copy back, as it does a checkpoint, and refuse without --force. It accepts, so the operator
scraps the only sound copy, and the file is lost (O5).

CONTROL=1 leaves out the rot."""
# Expected to fail.
import os
import time

from file_steps import await_state, fetches_whole, finish, rot, volumes
from rig import Cluster, verdict

with Cluster(nodes=2, cpus=1) as cluster:
    job = finish(cluster, "write out 50")
    cluster.kill("node0")
    await_state(cluster, "down", "node0")
    time.sleep(10)
    if not os.environ.get("CONTROL"):
        rot(volumes(cluster, "node1")[-1])
    status = cluster.call("forget", "node0")[0]
    if status == 0:
        cluster.wipe("node0")
    cluster.start("node0")
    await_state(cluster, "up", "node0")
    is_whole, said = fetches_whole(cluster, job, 50)
    verdict(is_whole, f"`forget` had status {status} without --force, and then {said}")
