#!/usr/bin/env python3
"""A node dies, and no other has room for its thread. `tidewater jobs` must say so, since only the operator can mend that, and the thread must run again once the node is back."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("work.c"))
with Cluster(nodes=3, memory="400MiB") as cluster:
    job = cluster.detach("-n", 3, program, "--", "hot", 220, 10**6)
    if not until(lambda: cluster.call("logs", job)[1].count("warm") == 3, 60) or cluster.call("health", "--wait")[0] != 0:
        cannot_tell("the job did not start")
    cluster.kill("node0")

    def why():
        return cluster.listing("jobs")[0]["waiting"] or ""

    explained = until(lambda: any(word in why() for word in ("room", "memory", "full", "fit")), 40)
    cluster.start("node0")
    restored = until(lambda: not why(), 60)
    verdict(bool(explained and restored), f"the want of room was {'explained' if explained else 'not explained'}, and with the node back the job says \"{why()}\"")
