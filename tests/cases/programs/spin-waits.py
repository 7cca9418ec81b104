#!/usr/bin/env python3
"""Pthreads wait for one another in loops of their own making, with and without optimisation, and their node crashes.
Both jobs must finish. Their replays must take turns in the same order, or they would fail for printing other lines."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

with Cluster(nodes=3, cpus=1) as cluster:
    for level in ["-O2", "-O0"]:
        program = build(Path(__file__).with_name("spin-waits.c"), level)
        job = cluster.detach("--checkpoint-every", "never", program, "--", 150)
        until(lambda: cluster.call("logs", job)[1].count("\n") >= 3, 60) or verdict(False, f"with {level} the pthreads hang")
        owners = [thread["node"] for thread in cluster.listing("threads", job) if thread["node"] in cluster.running]
        cluster.kill(*owners)
        cluster.start(*owners)
        status, _, err = cluster.call("wait", job, limit=120)
        passes = [int(line.split()[0]) for line in cluster.call("logs", job)[1].splitlines()]
        if (status, passes) != (0, list(range(0, 150, 10))):
            verdict(False, f"with {level} the status is {status}, after {len(passes)} lines. {err.strip()}")
verdict(True, "both finished")
