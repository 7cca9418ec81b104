#!/usr/bin/env python3
"""Rank 0 has freed a buffer that takes nearly all the quota. Rank 1 now has such a buffer, and waits for rank 0, whose node crashes.
Rank 0's replay needs its buffer again. The job must end, with no worker killed.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("two-peaks.c"))
with Cluster(nodes=3) as cluster:
    cluster.call("tenant", "set", "default", "--max-memory", "256MiB")
    job = cluster.detach("-n", 2, "--recovery", "thread", "--checkpoint-every", "never", program, "--", 220)
    until(lambda: "ready" in cluster.call("logs", job)[1], 60) or cannot_tell("rank 1 did not get its buffer")
    for rank in 0, 1:
        cluster.call("move", job, "--rank", rank, "--to", f"node{rank}")
    cluster.call("drain", "node2")  # So that the two must share a node.
    cluster.kill("node0")
    status, _, err = cluster.call("wait", job, limit=90)
    kills = sum(cluster.log(node).count("its threads will be restored") for node in cluster.nodes)
    verdict(status == 0 and kills == 0, f"status {status}, and {kills} workers were killed. {err.strip()}")
