#!/usr/bin/env python3
# Runs alone.
"""An allocation waits five seconds for unreceived mail, and is then refused. With no fault at all it waits far longer if the job's nodes
report by way of stewards, since the leader takes the usual gap between their reports for a silence. An argument is the lease."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

NODES = 16
program = build(Path(__file__).with_suffix(".c"))
cluster = Cluster(nodes=NODES, heads=3)
for head in range(3):
    cluster.commands[f"head{head}"] += ["--cell-nodes", 1, "--lease", sys.argv[1] if sys.argv[1:] else "2200ms"]
with cluster:
    cluster.call("tenant", "set", "default", "--max-memory", "120MiB")
    job = cluster.detach("-n", NODES, "--recovery", "thread", program)
    for rank in range(NODES):
        cluster.call("move", job, "--rank", rank, "--to", f"node{rank}")
    until(lambda: "sent" in cluster.call("logs", job)[1], 60) or cannot_tell("the mail was not sent")
    began = time.time()
    status = cluster.call("wait", job, limit=12)[0]
    verdict(status == 0, f"after {time.time() - began:.0f} s the job has status {status}, and has said {cluster.call('logs', job)[1].split()}")
