#!/usr/bin/env python3
# Expected to fail.
"""A thread with a heap of 200 MiB reads the clock four million times and prints a line, with no fault at all.
It should end in seconds, as it does with a small heap. Instead its worker is killed at the print, every time,
because the whole log goes to the node in one frame that is over the node's limit.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from rig import *

HERE = Path(__file__).resolve().parent
program = build(HERE / "long-log.c")
with Cluster(nodes=3, cpus=1) as cluster:
    if cluster.call("run", program, "--", 1, 4_000_000)[0] != 0:
        cannot_tell("the program fails even with a small heap")
    job = cluster.detach(program, "--", 200, 4_000_000)

    def deaths():
        return sum(cluster.log(node).count("its threads will be restored") for node in cluster.nodes)

    def state():
        return next((it["state"] for it in cluster.listing("jobs") if it["id"] == job), None)

    until(lambda: deaths() >= 3 or state() in ("succeeded", "failed"), 100)
    verdict(state() == "succeeded" and deaths() == 0, f"the job is {state()}, and its worker has died {deaths()} times")
