#!/usr/bin/env python3
"""A program of 300 MiB that reads the clock four million times and then prints a line must print it, and its worker must not be killed.
The line waits for 12 MB of log, which is more than a worker may hand its node at once.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("timed.c"))
with Cluster(nodes=2, cpus=1) as cluster:
    job = cluster.detach(program, "--", 300, 4_000_000)
    deaths = lambda: sum(cluster.log(node).count("its threads will be restored") for node in cluster.nodes)
    until(lambda: deaths() >= 3 or cluster.listing("jobs")[0]["ended_at"], 100) or cannot_tell("the job is just slow")
    output = cluster.call("logs", job)[1]
    verdict(output == "done\n" and deaths() == 0, f"its worker was killed {deaths()} times, and it printed {output!r}")
