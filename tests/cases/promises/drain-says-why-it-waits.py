#!/usr/bin/env python3
"""A node is drained while its thread cannot be restored without holders that are down. `drain` must name them."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).parent.parent / "state/saver.c")
with Cluster(nodes=4) as cluster:
    job = cluster.detach(program, "--", 100_000)
    until(lambda: cluster.call("logs", job)[1].count("saved") > 2, 60) or cannot_tell("the job did not start")
    [thread] = cluster.listing("threads", job)
    down = {thread["node"], *thread["holders"]}
    spare = next(node for node in cluster.nodes if node not in down)
    others = [node for node in cluster.nodes if node not in down and node != spare]
    for node in others:
        cluster.call("drain", node)
    cluster.kill(*down)
    until(lambda: cluster.listing("threads", job)[0]["node"] == spare, 60) or cannot_tell("the thread was not placed")
    for node in others:
        cluster.call("undrain", node)
    status, _, err = cluster.call("drain", spare, limit=12)
    verdict(status == 0 or all(node in err for node in thread["holders"]), f"drain gave {status}, and said: {err.strip()}")
