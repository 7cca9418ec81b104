#!/usr/bin/env python3
# Expected to fail.
"""A thread uses each of three million ports once, as a program does that makes a channel for each request. It never has more than one byte unread.
It should end, in a few megabytes. Instead its mailbox keeps every stream for good, its worker outgrows the node and is killed again and again, and the job fails.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from rig import *

HERE = Path(__file__).resolve().parent
program = build(HERE / "many-ports.c")
with Cluster(nodes=3, cpus=1, memory="400MiB") as cluster:
    job = cluster.detach(program, "--", 3_000_000)

    def deaths():
        return sum(cluster.log(node).count("its threads will be restored") for node in cluster.nodes)

    def state():
        return next((it["state"] for it in cluster.listing("jobs") if it["id"] == job), None)

    until(lambda: deaths() >= 3 or state() in ("succeeded", "failed"), 100)
    # A job that is refused cleanly, with no worker killed, is a sensible outcome too.
    verdict(state() in ("succeeded", "failed") and deaths() == 0, f"the job is {state()}, and its worker was killed {deaths()} times")
