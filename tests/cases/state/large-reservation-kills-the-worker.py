#!/usr/bin/env python3
# Expected to fail.
"""A thread of 1 MiB that has also mapped a large read-only range of zeros should move like any other.
A warm move fills in page tables for the whole range, 1 GiB of them, and the node kills the worker with every thread in it."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("reserver.c"))
with Cluster(nodes=2, cpus=1, memory="512MiB") as cluster:
    job = cluster.detach(program)
    until(lambda: "tick" in cluster.call("logs", job)[1], 30) or cannot_tell("the job did not start")
    here = cluster.listing("threads", job)[0]["node"]
    cluster.call("move", job, "--to", next(node for node in cluster.nodes if node != here), limit=20)
    kills = lambda: [line for node in cluster.nodes for line in cluster.log(node).splitlines() if "will be restored" in line]
    until(lambda: len(kills()) >= 4, 30)
    verdict(not kills(), f"workers were killed {len(kills())} times: {kills()[:1]}")
