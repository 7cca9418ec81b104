#!/usr/bin/env python3
"""Somebody deletes a running node's `volumes` folder. Some seconds later the operator waits for `health`, and replaces the other node.
A finished job's large file must outlive that."""
import shutil
import time

from file_steps import fetches_whole, finish
from rig import Cluster, verdict

with Cluster(nodes=2) as cluster:
    job = finish(cluster, "write out 48")
    time.sleep(70)  # By now the nodes' rounds are a minute apart.
    shutil.rmtree(cluster.folder / "node1/volumes")
    time.sleep(8)
    health, out, _ = cluster.call("health", "--wait", limit=40)
    health == 0 or verdict(False, f"the copy was not made again: {out}")
    cluster.kill("node0")
    cluster.wipe("node0")
    cluster.start("node0")
    verdict(*fetches_whole(cluster, job, 48))
