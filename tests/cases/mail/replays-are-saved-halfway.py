#!/usr/bin/env python3
"""Two ranks have each filled a node in two steps. After a crash they must share one node, which has room for either replay but not for both.
Each is saved again while it has half of it. The job must end, so the one that gives way must not be restored with that half at once.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("two-steps.c"))
with Cluster(nodes=2, cpus=2, memory="1GiB") as cluster:
    job = cluster.detach("-n", 2, "--recovery", "thread", "--checkpoint-every", "never", program, "--", 350)
    for rank in 0, 1:
        cluster.call("move", job, "--rank", rank, "--to", f"node{rank}")
    until(lambda: cluster.call("logs", job)[1].count("ready") == 2, 90) or cannot_tell("the ranks did not have their turns")
    cluster.kill(*cluster.nodes)
    cluster.commands["node1"][-1] = "256MiB"  # Too small for a buffer.
    cluster.start("node1", "node0")
    status = cluster.call("wait", job, limit=150)[0]
    sizes = [thread["memory_bytes"] >> 20 for thread in cluster.listing("threads", job)]
    verdict(status == 0, f"status {status}, with ranks of {sizes} MiB, after a replay gave way {cluster.log('node0').count('gives way')} times")
