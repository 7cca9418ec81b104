#!/usr/bin/env python3
"""A thread is sent to a node that can get its program from nowhere, and so never answers the offer. The thread's `checkpoint()` must not wait for that for ever."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("saver.c"))
with Cluster(nodes=2) as cluster:
    cluster.call("drain", "node1")
    job = cluster.detach(program, "--", 100_000)
    saved = lambda: cluster.call("logs", job)[1].count("saved")
    until(lambda: saved() > 2, 60) or cannot_tell("the job did not start")
    for member in "head0", "node0":
        for file in (cluster.folder / member / "blobs").iterdir():
            file.unlink()
    cluster.call("undrain", "node1")
    cluster.call("move", job, "--to", "node1", limit=4)
    before = saved()
    went_on = until(lambda: saved() > before, 60)
    # A client that insists has the offer made again and again.
    cluster.call("move", job, "--to", "node1", limit=1)
    again = saved()
    cluster.call("move", job, "--to", "node1", limit=30)
    verdict(went_on and saved() > again, f"the count of checkpoints went from {before} to {again} and {saved()}, and the thread is {cluster.listing('threads', job)[0]['state']}")
