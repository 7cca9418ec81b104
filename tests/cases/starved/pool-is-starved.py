#!/usr/bin/env python3
# Runs alone.
"""A pool of workers that always have tasks must get its share, beside tenants that only spin. It needs four idle cores."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from kernel_shares import *

WEIGHTS = {"large": 3, "small": 1, "pool": 12}
program = build(Path(__file__).with_name("loads.c"))
with Cluster(nodes=7, cpus=0.5) as cluster:
    jobs = {"large": submit(cluster, program, "large", WEIGHTS["large"], 5, "spin", 100),
            "small": submit(cluster, program, "small", WEIGHTS["small"], 1, "spin", 20)}
    time.sleep(8)
    jobs["pool"] = submit(cluster, program, "pool", WEIGHTS["pool"], 7, "pool", 40)
    time.sleep(5)
    judge(cluster, jobs, WEIGHTS, 3.5)
