#!/usr/bin/env python3
"""In a job that recovers as a whole, all ranks but one exit at once, and that one calls checkpoint(). The call must return every time,
so no rank may run before it knows its job's kind of recovery.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from rig import *

HERE = Path(__file__).resolve().parent
RUNS = 40
program = build(HERE / "early-exit.c")
# The race is between two kernel threads of a worker, so it shows best on few cores.
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-2:])
with Cluster(nodes=3, cpus=4) as cluster:
    for run in range(1, RUNS + 1):
        status, out, err = cluster.call("run", "-n", 256, "--recovery", "job", program, limit=30)
        if status != 0:
            verdict(False, f"run {run}: {'it still ran after 30 s' if status is None else 'status ' + str(status)} and {out + err!r}")
    verdict(True, f"the checkpoint returned in all {RUNS} runs")
