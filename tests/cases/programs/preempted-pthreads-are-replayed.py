#!/usr/bin/env python3
"""Two ranks exchange numbers that depend on when their pthreads were preempted, and a node crashes. With either kind of recovery,
the job must finish, and both ranks must print the same numbers."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

ROUNDS = 5
program = build(Path(__file__).with_suffix(".c"))
with Cluster(nodes=3, cpus=1) as cluster:
    for recovery in ["thread", "job"]:
        job = cluster.detach("-n", 2, "--recovery", recovery, "--checkpoint-every", "never", program, "--", ROUNDS)
        until(lambda: cluster.call("logs", job)[1], 60) or verdict(False, "the pthreads hang")
        owners = [thread["node"] for thread in cluster.listing("threads", job) if thread["node"] in cluster.running][:1]
        cluster.kill(*owners)
        cluster.start(*owners)
        status, _, err = cluster.call("wait", job, limit=180)
        lines = sorted(cluster.call("logs", job)[1].splitlines())
        if status != 0 or len(lines) != 2 * ROUNDS or lines[::2] != lines[1::2]:
            verdict(False, f"with --recovery {recovery} the status is {status}, and the lines are {lines}. {err.strip()}")
verdict(True, "the ranks agree")
