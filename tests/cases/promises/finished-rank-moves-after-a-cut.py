#!/usr/bin/env python3
"""In a job that recovers as a whole, a rank has exited, has been moved, and has then been saved in a cut. It can be moved again."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("last-saver.c"))
with Cluster(nodes=3) as cluster:
    job = cluster.detach("-n", 2, "--recovery", "job", "--checkpoint-every", "never", program)
    ranks = lambda: cluster.listing("threads", job)
    saved = lambda: cluster.call("logs", job)[1].count("saved")

    def must(*words):
        status, _, err = cluster.call(*words)
        if status != 0:
            verdict(False, f"{words} " + ("hung" if status is None else f"said: {err.strip()}"))

    until(lambda: saved() and [it["state"] for it in ranks()] == ["running", "exited"], 60) or cannot_tell(f"the ranks are {ranks()}")
    for node in "node2", "node1":
        must("move", job, "--rank", 1, "--to", node)
    before = saved()
    must("move", job, "--rank", 0, "--to", "node2" if ranks()[0]["node"] == "node0" else "node0")
    until(lambda: saved() > before, 60) or verdict(False, f"no checkpoint returned, and the ranks are {ranks()}")
    time.sleep(1)
    must("move", job, "--rank", 1, "--to", "node2")
    verdict(True, "the finished rank moved again")
