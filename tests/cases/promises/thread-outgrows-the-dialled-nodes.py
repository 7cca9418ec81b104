#!/usr/bin/env python3
"""A thread grows until only one node is large enough for it, and nobody can dial that node. The job needs no mail, so it must run there,
although a move needs a connection from its source."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("work.c"))
cluster = Cluster(nodes=3, memory="500MiB")
command = cluster.commands["node2"]
command[command.index("--memory") + 1] = "2GiB"
command += ["--advertise", f"127.0.0.1:{cluster.port + 99}"]  # Nothing listens there.
with cluster:
    until(lambda: "node2 cannot be reached" in cluster.log("head0"), 60) or cannot_tell("node2 is not shunned")
    job = cluster.detach(program, "--", "hold", 600)
    has_run = until(lambda: "held" in cluster.call("logs", job)[1], 15)
    verdict(has_run, f"the job is {cluster.listing('jobs')[-1]['state']}; its reason is {cluster.listing('jobs')[-1]['waiting']}")
