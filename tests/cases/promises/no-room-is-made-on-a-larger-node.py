#!/usr/bin/env python3
"""A thread grows to a size that only the larger of two nodes can hold. That one has small threads, which all fit on the smaller.
So the cluster has room, and the allocation must succeed, wherever the thread starts. An argument gives the smaller node's memory.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("slow-move-fails-an-allocation.c"))
cluster = Cluster(nodes=2, memory="640MiB")
cluster.commands["node1"][-1] = sys.argv[1] if sys.argv[1:] else "480MiB"
with cluster:
    cluster.call("drain", "node1")
    small = cluster.detach("-n", 12, "--checkpoint-every", "never", program, "--", 20, 1000, 1)
    if not until(lambda: cluster.call("logs", small)[1].count("filled") == 12, 60) or cluster.call("undrain", "node1")[0] != 0:
        cannot_tell("the small threads did not start in time")
    large, began = cluster.detach("--checkpoint-every", "never", program, "--", 1, 0, 440), time.time()
    status = cluster.call("wait", large, limit=120)[0]
    _, out, err = cluster.call("logs", large)
    if status != 0 or "done" not in out:
        left = sum(thread["node"] == "node0" for thread in cluster.listing("threads", small))
        verdict(False, f"status {status} (None is a hang), and node0 still has {left} of the 12 small threads: {' '.join(err.split())}")
    verdict(True, f"the allocation succeeded after {time.time() - began:.0f} s")
