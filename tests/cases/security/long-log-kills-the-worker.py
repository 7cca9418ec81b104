#!/usr/bin/env python3
# Expected to fail.
"""One thread of 300 MiB reads the clock six million times, which takes some seconds, and then prints a line.
The job should print it and end. Instead all 17 MiB of its log go to the node in one frame, the node takes a frame of over 8 MiB for garbage,
and the worker is killed each time that the thread gets there, with no fault at all.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent
program = build(HERE / "ordinary.c")
with Cluster(nodes=2, cpus=1) as cluster:
    mib = 10 if "--control" in sys.argv else 300
    job = cluster.detach(program, "--", "reserve", mib, "watch", 6_000_000, "say", "done")
    deaths = lambda: sum(cluster.log(node).count("its threads will be restored") for node in cluster.nodes)
    if not until(lambda: deaths() >= 3 or cluster.listing("jobs")[0]["ended_at"], 110) and not deaths():
        cannot_tell("the job is too slow here")
    state = cluster.listing("jobs")[0]["state"]
    verdict(state == "succeeded" and not deaths(), f"the job is {state}, and its worker has been killed {deaths()} times")
