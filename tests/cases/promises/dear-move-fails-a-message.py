#!/usr/bin/env python3
"""A thread's message does not fit on its small node, so the thread must be moved to an empty, larger one, however slow the link.

Here 200 MiB would cross a link of 20 Mbit, and the planner orders no move. An argument gives another speed.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program, link = build(Path(__file__).with_suffix(".c")), sys.argv[1] if sys.argv[1:] else "20Mbit"
cluster = Cluster(nodes=2, memory="500MiB")
cluster.commands["node1"][-1] = "2GiB"
for name in cluster.nodes:
    cluster.commands[name] += ["--link", link]
with cluster:
    cluster.call("drain", "node1")
    job = cluster.detach("--checkpoint-every", "never", program)
    if not until(lambda: "filled" in cluster.call("logs", job)[1], 60) or cluster.call("undrain", "node1")[0] != 0:
        cannot_tell("the job did not start in time")
    began = time.time()
    status, _, err = cluster.call("wait", job, limit=200)
    verdict(status == 0, f"after {time.time() - began:.0f} s the job had status {status} (None is a hang): {' '.join(err.split())}")
