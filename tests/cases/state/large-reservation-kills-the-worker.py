#!/usr/bin/env python3
"""A thread that has mapped a vast read-only range of zeros moves like any other.
A warm move must not fill in page tables for the whole range, for which the node would kill the worker."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("reserver.c"))
with Cluster(nodes=2, cpus=1, memory="512MiB") as cluster:
    cluster.call("drain", "node1")
    job = cluster.detach(program)
    until(lambda: "saved" in cluster.call("logs", job)[1], 60) or cannot_tell("the job did not start")
    cluster.call("undrain", "node1")
    cluster.call("move", job, "--to", "node1", limit=20)
    kills = lambda: [line for node in cluster.nodes for line in cluster.log(node).splitlines() if "will be restored" in line]
    until(lambda: kills() or cluster.listing("jobs")[0]["ended_at"], 60)
    output = cluster.call("logs", job)[1]
    verdict(not kills() and "the sum is 10001" in output, f"the job printed {output!r}, and workers were killed {len(kills())} times: {kills()[:1]}")
