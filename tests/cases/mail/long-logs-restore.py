#!/usr/bin/env python3
"""Ten threads on one node each have a log of 29 MiB, which is within their bound. The node crashes once and comes back with its disk.
The threads must be restored and end, although their logs together are more than the largest message between nodes.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from rig import *

HERE = Path(__file__).resolve().parent
RANKS = 10
program = build(HERE / "long-logs-restore.c")
# With less memory a holder would ask for checkpoints, and the logs would be short.
cluster = Cluster(nodes=2, cpus=2, memory="32GiB")
words = cluster.commands["node1"]
words[words.index("--cpus") + 1] = 0.01  # So that all the threads are on node0.
with cluster:
    job = cluster.detach("-n", RANKS, "--checkpoint-every", "never", program)
    cluster.call("move", job, "--to", "node0")
    if not until(lambda: cluster.call("logs", job)[1].count("ready") == RANKS, 150):
        cannot_tell("the ranks were not ready in time")
    cluster.call("drain", "node1")  # And so that they are all restored there.
    cluster.kill("node0")
    cluster.start("node0")

    def refused_replies():
        return cluster.log("node1").count("cannot send a reply")

    def ended():
        return cluster.call("logs", job)[1].count("done") == RANKS

    until(lambda: ended() or refused_replies() >= 20, 180)
    states = sorted({thread["state"] for thread in cluster.listing("threads", job)})
    verdict(ended(), f"the threads are {states or 'done'}, and the holder has failed to send {refused_replies()} replies")
