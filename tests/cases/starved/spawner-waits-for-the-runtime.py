#!/usr/bin/env python3
# Runs alone.
"""A job that always has a thread to run must get its share, though each is a child of a few milliseconds. Any time that it waits for the runtime
to start and end them would go to its neighbour. Such a miss is steady, so a part of a minute shows it. It needs four idle cores."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from kernel_shares import *

WEIGHTS = {"spawner": 1, "spinner": 1}
program = build(Path(__file__).with_name("loads.c"))
with Cluster(nodes=2, cpus=1) as cluster:
    jobs = {"spawner": submit(cluster, program, "spawner", 1, 1, "spawn", 1),
            "spinner": submit(cluster, program, "spinner", 1, 8, "spin", 1)}
    time.sleep(4)
    judge(cluster, jobs, WEIGHTS, 2, seconds=10)
