#!/usr/bin/env python3
"""A thread that nearly fills its node has 7 MiB of unread mail when its checkpoint() returns. Its node crashes once, and comes back.
It must be restored and end, since it ran on just such a node.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from rig import *

HERE = Path(__file__).resolve().parent
program = build(HERE / "tight-restore.c")
with Cluster(nodes=3, memory="400MiB") as cluster:
    capacity_mib = cluster.listing("nodes")[0]["memory_capacity_bytes"] >> 20
    job = cluster.detach(program, "--", "full", capacity_mib - 3)

    def state():
        return next((it["state"] for it in cluster.listing("jobs") if it["id"] == job), None)

    until(lambda: "ready" in cluster.call("logs", job)[1] or state() == "failed", 60)
    if state() == "failed":
        verdict(False, "the thread failed before any crash")
    node = cluster.listing("threads", job)[0]["node"]
    cluster.kill(node)
    cluster.start(node)
    status, _, err = cluster.call("wait", job, limit=45)
    verdict(status == 0, f"{'it still waited after 45 s' if status is None else 'status ' + str(status)} {err.strip()}")
