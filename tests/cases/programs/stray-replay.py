#!/usr/bin/env python3
# Expected to fail.
"""Rank 0 draws a seed with rdtsc and sends it to a child, or to rank 1, which doubles it and ends. Then rank 0's node is killed.
PROGRAMS.md says that if such a value reaches a message, recovery notices and fails the job. It does not notice once the receiver has ended:
the job succeeds, and prints a new seed beside twice the old one."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent
program = build(HERE / "stray-replay.c")
wrong = []
with Cluster(nodes=3) as cluster:
    for ranks, helper in ((1, "a child"), (2, "a rank")):
        job = cluster.detach("-n", ranks, program)
        time.sleep(1)
        node = next(thread["node"] for thread in cluster.listing("threads", job) if thread["id"] == 0)
        cluster.kill(node)
        cluster.start(node)
        status = cluster.call("wait", job)[0]
        if status is None:
            cannot_tell("the job did not end")
        if status == 0:
            seed, doubled = map(int, cluster.call("logs", job)[1].split())
            if doubled != 2 * seed:
                wrong.append(f"with {helper}, status 0 and twice {seed} is {doubled}")
verdict(not wrong, "; ".join(wrong) or "the answers were right, or the jobs failed")
