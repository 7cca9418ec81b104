#!/usr/bin/env python3
"""In a job that recovers as a whole, as MPI jobs do, rank 0 works on after the others have exited. `move` and `drain` move the finished ranks,
their nodes can then be stopped with no rollback, and the job succeeds when rank 0 ends."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("outlast.c"))
with Cluster(nodes=4) as cluster:
    job = cluster.detach("-n", 4, "--recovery", "job", program)
    ranks = lambda: cluster.listing("threads", job)
    until(lambda: [it["state"] for it in ranks()] == ["running"] + ["exited"] * 3, 60) or cannot_tell(f"the ranks are {ranks()}")

    def must(*words, limit=60):
        status, _, err = cluster.call(*words, limit=limit)
        if status != 0:
            verdict(False, f"{words} " + ("hung" if status is None else f"said: {err.strip()}"))

    must("move", job, "--rank", 0, "--to", "node0")
    for rank in 1, 2, 3:
        must("move", job, "--rank", rank, "--to", "node1", limit=15)
    must("drain", "node1", limit=40)
    before = [it["epoch"] for it in ranks()]
    cluster.running["node1"].send_signal(signal.SIGINT)
    cluster.running.pop("node1").wait()
    time.sleep(5)
    after = [it["epoch"] for it in ranks()]

    def move_rank_0():
        for node in "node2", "node0":
            cluster.call("move", job, "--rank", 0, "--to", node)
        return cluster.listing("jobs")[0]["ended_at"]

    until(move_rank_0, 60)
    must("wait", job)
    verdict(before and after[:1] == before[:1], f"the job succeeded, and the ranks' epochs went from {before} to {after} when the drained node was stopped")
