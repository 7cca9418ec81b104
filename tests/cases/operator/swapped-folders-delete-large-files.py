#!/usr/bin/env python3
"""After a power cut two nodes come up for some seconds on each other's disks, as when volumes are attached in another order. The operator puts that right.

No disk was lost or copied, so a finished job's large file should still be there, as it is after a controller's wrong disk.
A node could refuse a folder that is another's. Instead each deletes the files that it finds there. With CONTROL=1 each has its own disk throughout.
"""
import time

from operator_rig import (
    CONTROL,
    fetch_fault,
    finished_job,
    nodes_with_volumes,
    wait_until_up,
)
from rig import Cluster, cannot_tell, until, verdict

MIB = 64
with Cluster(nodes=4) as cluster:
    job = finished_job(cluster, MIB)
    holders = nodes_with_volumes(cluster)
    len(holders) == 2 or cannot_tell(f"the file lies on {holders}")
    others = [name for name in cluster.nodes if name not in holders]
    for seconds in (25, 2):
        cluster.kill(*cluster.nodes)
        for one, other in [] if CONTROL else zip(holders, others):
            (cluster.folder / one).rename(cluster.folder / "between")
            (cluster.folder / other).rename(cluster.folder / one)
            (cluster.folder / "between").rename(cluster.folder / other)
        cluster.start(*cluster.nodes)
        if seconds == 25 and not CONTROL:
            until(lambda: all("is the folder of" in cluster.log(it) for it in others), 30) or cannot_tell("the nodes did not try to join")
        time.sleep(seconds)
        print("the folders with volumes:", nodes_with_volumes(cluster))
    wait_until_up(cluster, *cluster.nodes)
    fault = fetch_fault(cluster, job, MIB)
    verdict(not fault, f"every node has its own disk again, and {fault or 'the file is whole'}")
