#!/usr/bin/env python3
# Runs alone.
"""A borrower must grow back when the owner leaves, though its threads waited for one another while they were set up.
It needs four idle cores."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from kernel_shares import *

WEIGHTS = {"borrower": 4, "other": 1, "owner": 15}
program = build(Path(__file__).with_name("loads.c"))
cluster = Cluster(nodes=7, cpus=0.5)
for node in cluster.nodes:
    cluster.commands[node] += ["--link", "1Gbit"]
with cluster:
    jobs = {"other": submit(cluster, program, "other", WEIGHTS["other"], 8, "spin", 8),
            "borrower": submit(cluster, program, "borrower", WEIGHTS["borrower"], 100, "stream", 4)}
    time.sleep(15)
    owner = submit(cluster, program, "owner", WEIGHTS["owner"], 14, "spin", 8)
    time.sleep(10)
    cluster.call("cancel", owner)
    time.sleep(5)
    judge(cluster, jobs, WEIGHTS, 3.5)
