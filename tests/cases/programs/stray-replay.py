#!/usr/bin/env python3
"""Rank 0 draws a seed with rdtsc, and sends it to a child or to rank 1, or picks a port by it. The receiver prints and ends.
Then rank 0's node is killed. Its replay draws another seed, so the job must fail and say why, though the receiver is no longer there.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("stray-replay.c"))
wrong = []
with Cluster(nodes=3) as cluster:
    for how, words in (("a child", ["-n", 1, program]), ("a rank", ["-n", 2, program]), ("a port", ["-n", 2, program, "--", "port"])):
        job = cluster.detach(*words)
        until(lambda: "received" in cluster.call("logs", job)[1], 30) or cannot_tell("the receiver printed nothing")
        time.sleep(1)
        node = next(thread["node"] for thread in cluster.listing("threads", job) if thread["id"] == 0)
        cluster.kill(node)
        cluster.start(node)
        status, _, err = cluster.call("wait", job)
        if status != 125 or "rdtsc" not in err:
            wrong.append(f"with {how}, status {status} and the output {cluster.call('logs', job)[1]!r}. {err.strip()}")
verdict(not wrong, "; ".join(wrong) or "each job failed, and said why")
