#!/usr/bin/env python3
# Runs alone.
# Expected to fail.
"""Tenants must get their shares on nodes that offer all their cores, where the nodes' own work takes from the workers.
One tenant here keeps rewriting its memory, and is checkpointed often. The miss is steady, so a part of a minute shows it. It needs four idle cores."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from kernel_shares import *

WEIGHTS = {"rewriter": 1, "spinner": 1}
program = build(Path(__file__).with_name("loads.c"))
cluster = Cluster(nodes=2, cpus=1)
for node, core in zip(cluster.nodes, sorted(os.sched_getaffinity(0))):
    cluster.wrappers[node] = ["taskset", "-c", core]
with cluster:
    jobs = {"rewriter": submit(cluster, program, "rewriter", 1, 8, "rewrite", 30, flags=["--checkpoint-every", "2s"]),
            "spinner": submit(cluster, program, "spinner", 1, 8, "spin", 1)}
    time.sleep(4)
    judge(cluster, jobs, WEIGHTS, 2, seconds=15)
