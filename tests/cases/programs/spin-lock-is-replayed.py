#!/usr/bin/env python3
"""Pthreads contend for a spin lock, and their node crashes. The replay must take the lock in the same order, or the job would fail for printing other lines."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("spin-lock-is-replayed.c"))
with Cluster(nodes=3) as cluster:
    job = cluster.detach("--checkpoint-every", "never", program)
    until(lambda: cluster.call("logs", job)[1].count("\n") >= 3, 60) or verdict(False, "the pthreads hang")
    cluster.kill(*(thread["node"] for thread in cluster.listing("threads", job)))
    status, _, err = cluster.call("wait", job, limit=120)
    turns = [int(line.split()[0]) for line in cluster.call("logs", job)[1].splitlines()]
verdict((status, turns) == (0, list(range(50, 901, 50))), f"status {status}, after {len(turns)} lines. {err.strip()}")
