#!/usr/bin/env python3
"""A thread sends itself one byte on each of three million ports, and never has more than one unread.
It must end with no worker killed, so its mailbox must not keep the empty streams.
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
    verdict(state() == "succeeded" and deaths() == 0, f"the job is {state()}, and its worker was killed {deaths()} times")
