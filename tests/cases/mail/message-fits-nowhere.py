#!/usr/bin/env python3
"""A rank with a heap of 300 MiB is sent a message of 110 MiB, on nodes that have 345 MiB.
The job must fail with "there is no room for a message", and not have the rank moved from node to node for ever.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from rig import *

HERE = Path(__file__).resolve().parent
program = build(HERE / "tight-restore.c")
with Cluster(nodes=3, memory="400MiB") as cluster:
    job = cluster.detach("-n", 2, program, "--", "both", 110, 300)
    status, _, err = cluster.call("wait", job, limit=110)
    moves = [thread["moves"] for thread in cluster.listing("threads", job)]
    verdict(status == 125 and "no room for a message" in err, f"{'it still ran after 110 s' if status is None else 'status ' + str(status)}, after these moves of each rank: {moves} {err.strip()}")
