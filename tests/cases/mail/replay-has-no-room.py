#!/usr/bin/env python3
"""Rank 0 receives a message of 110 MiB, frees it, and later makes a heap that nearly fills its node. Its node crashes once.
It must be restored and end, so its replay must not be charged for the heap while it needs room for the message.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from rig import *

HERE = Path(__file__).resolve().parent
program = build(HERE / "tight-restore.c")
with Cluster(nodes=3, memory="400MiB") as cluster:
    capacity_mib = cluster.listing("nodes")[0]["memory_capacity_bytes"] >> 20
    job = cluster.detach("-n", 2, program, "--", "later", 110, capacity_mib - 20)
    if not until(lambda: "ready" in cluster.call("logs", job)[1], 60):
        cannot_tell("rank 0 did not get its heap")
    node = cluster.listing("threads", job)[0]["node"]
    cluster.kill(node)
    cluster.start(node)
    status, _, err = cluster.call("wait", job, limit=90)
    moves = [thread["moves"] for thread in cluster.listing("threads", job)]
    verdict(status == 0, f"{'it still ran after 90 s' if status is None else 'status ' + str(status)}, after these moves of each rank: {moves} {err.strip()}")
