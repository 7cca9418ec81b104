#!/usr/bin/env python3
"""A thread that receives from one sender with a short timeout, again and again, must come to hear that this sender has ended.

That holds if the sender is a child that has only just been spawned, and if the sender's node crashes after the first receive.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_suffix(".c"))
with Cluster(nodes=3) as cluster:
    def ranks_apart_from(node):
        job = cluster.detach("-n", 2, "--recovery", "thread", program, "--", "ranks")
        for rank, to in enumerate(("node0", node)):
            if cluster.call("move", job, "--rank", rank, "--to", to)[0] != 0:
                cannot_tell("a move failed")
        return job

    for control in (ranks_apart_from("node2"), cluster.detach(program, "--", "older-child")):
        if cluster.call("wait", control, limit=40)[0] != 0:
            cannot_tell("a job with neither a crash nor a newborn child did not succeed")

    jobs = {"its sender's node crashed": ranks_apart_from("node1")}
    if not until(lambda: "asking" in cluster.call("logs", *jobs.values())[1], 5):
        cannot_tell("the receiver did not begin in time")
    cluster.kill("node1")
    cluster.start("node1")
    jobs["its sender was newborn, and nothing failed"] = cluster.detach(program, "--", "child")

    def unfinished():
        states = {it["id"]: it["state"] for it in cluster.listing("jobs")}
        return [why for why, job in jobs.items() if states.get(job) != "succeeded"]

    if not until(lambda: not unfinished(), 40):
        verdict(False, "a receiver never heard that its sender had ended, when " + "; and when ".join(unfinished()))
    verdict(True, "each receiver heard that its sender had ended")
