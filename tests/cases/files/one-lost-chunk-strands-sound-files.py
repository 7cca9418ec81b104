#!/usr/bin/env python3
"""A finished job has five large files, on two of four nodes. One node loses its disk, and the other has a few rotten bytes in one file, which is
therefore gone. The four sound files should get a second copy again. They never do. Yet `drain` of their last node returns 0, and so does
`health --wait --accept-losses`, so the operator replaces that node, and all five are lost (F17, M4, O2).

CONTROL=1 leaves out the rot."""
# Expected to fail.
import os
import re
import time

from file_steps import await_state, fetches_whole, finish, replicas, rot, volumes
from rig import Cluster, cannot_tell, verdict


def count_sound():
    return int(re.search(r"with (\d+) of", fetches_whole(cluster, job, 8, count=5)[1])[1])


with Cluster(nodes=4, cpus=1) as cluster:
    job = finish(cluster, " ".join(f"write sample-{nth} 8" for nth in range(5)), "--memory", "16MiB")
    lost, last = replicas(cluster)
    cluster.kill(lost)
    if not os.environ.get("CONTROL"):
        rot(volumes(cluster, last)[-1])
    cluster.wipe(lost)
    cluster.start(lost)
    time.sleep(15)
    before = count_sound()
    before >= 4 or cannot_tell(f"only {before} files were sound")
    statuses = [cluster.call("drain", last)[0], cluster.call("health", "--wait", "--accept-losses")[0]]
    statuses == [0, 0] or verdict(False, f"`drain` and `health` had statuses {statuses}, though three nodes have room")
    cluster.kill(last)
    cluster.wipe(last)
    cluster.start(last)
    time.sleep(5)
    cluster.call("undrain", last)
    await_state(cluster, "up", last)
    after = count_sound()
    verdict(after == before, f"`drain` and `health` allowed the node's loss; {before} files could be fetched before it, and {after} after")
