#!/usr/bin/env python3
# Expected to fail.
"""Sixteen threads of 200 MiB each have 17 MiB of log, which is too little to force a checkpoint. Their node is killed, and their other holder has been drained.
They should be restored on the third node. Instead that node asks for all their logs in one reply, which is over the limit
of a message, and it asks again for ever.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent
program = build(HERE / "ordinary.c")
with Cluster(nodes=3, cpus=2, memory="8GiB") as cluster:
    cluster.call("drain", "node2")
    job = cluster.detach("-n", 16, "--recovery", "thread", "--checkpoint-every", "never", program, "--",
                         "reserve", 200, "account", 1_620_000, "say", "logged", "rest")
    cluster.call("move", job, "--to", "node0")
    if not until(lambda: time.sleep(1) or cluster.call("logs", job)[1].count("logged") == 16, 200):
        cannot_tell("the job is too slow here")

    cluster.call("undrain", "node2")
    cluster.call("drain", "node1")
    cluster.kill("node0")
    restored = lambda: sum(it["state"] == "running" and it["node"] == "node2" for it in cluster.listing("threads", job))
    refusals = lambda: cluster.log("node1").count("over the limit")
    until(lambda: restored() == 16 or refusals() >= 20, 90)
    verdict(restored() == 16, f"{restored()} of 16 threads are restored, and the holder's reply has been too large {refusals()} times")
