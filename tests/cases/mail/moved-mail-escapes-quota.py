#!/usr/bin/env python3
"""Sixteen ranks in turn fill the free room for mail on one node, and are then moved to another. Their quota of 32 MiB must stop them before they hold
96 MiB, although mail arrives with its thread whether or not there is quota for it.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_suffix(".c"))
with Cluster(nodes=2) as cluster:
    cluster.call("tenant", "add", "small", "--max-memory", "32MiB")
    job = cluster.detach("--tenant", "small", "-n", 16, program)
    cluster.call("move", job, "--to", "node0")
    for rank in range(16):
        if not until(lambda: cluster.call("logs", job)[1].count("full") > rank, 20):
            rank or cannot_tell("no rank sent its mail")
            verdict(True, f"the ranks were stopped at {6 * rank} MiB")
        cluster.call("move", job, "--thread", rank, "--to", "node1")
    verdict(False, "the ranks hold 96 MiB of mail under a quota of 32 MiB")
