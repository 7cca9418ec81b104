#!/usr/bin/env python3
"""A receiver is lost, takes another path when it is restored, and asks for memory that its sender's mail has. The request must be answered, since
that mail will not be read until it is.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_suffix(".c"))
with Cluster(nodes=3, cpus=1) as cluster:
    cluster.call("tenant", "set", "default", "--max-memory", "64MiB")
    job = cluster.detach("-n", 2, "--recovery", "thread", "--checkpoint-every", "never", program)
    for rank in range(2):
        until(lambda: cluster.call("move", job, "--thread", rank, "--to", f"node{rank}")[0] == 0, 60) or cannot_tell("a rank was not moved")
    cluster.call("tenant", "set", "default", "--max-memory", "400MiB")
    until(lambda: "sent" in cluster.call("logs", job)[1], 90) or cannot_tell("the mail was not sent")
    cluster.kill(*{thread["node"] for thread in cluster.listing("threads", job) if thread["rank"] == 1 and thread["node"]})
    status, _, err = cluster.call("wait", job, limit=90)
    verdict(status == 0, f"status {status} (None is a hang); it took the other path: {'tried' in cluster.call('logs', job)[1]}. {err.strip()}")
