#!/usr/bin/env python3
"""As in `moved-mail-escapes-quota.py`, ranks fill a node's room for mail and are moved away. Here that room has first grown with quota, and it
must not be filled again and again either. A quota of 64 MiB must stop them before they hold 144 MiB.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_suffix(".c"))
with Cluster(nodes=2) as cluster:
    cluster.call("tenant", "add", "small", "--max-memory", "64MiB")
    cluster.call("drain", "node1")
    job = cluster.detach("--tenant", "small", "-n", 24, program)
    until(lambda: "full" in cluster.call("logs", job)[1], 60) or cannot_tell("no rank sent its mail")
    cluster.call("undrain", "node1")
    for rank in range(24):
        if not until(lambda: cluster.call("logs", job)[1].count("full") > rank, 20):
            verdict(True, f"the ranks were stopped at {6 * rank} MiB")
        cluster.call("move", job, "--thread", rank, "--to", "node1")
    verdict(False, "the ranks hold 144 MiB of mail under a quota of 64 MiB")
