#!/usr/bin/env python3
"""The twelve ranks of an MPI job take turns to use a buffer of 600 MiB, within a quota of 1 GiB. One node crashes once, and comes back.
The job must roll back and end, and no worker may be killed for passing the quota.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from rig import *

HERE = Path(__file__).resolve().parent
program = build(HERE / "take-turns.c")
with Cluster(nodes=3, memory="4GiB") as cluster:
    if cluster.call("tenant", "add", "small", "--max-memory", "1GiB")[0] != 0:
        cannot_tell("the tenant was not added")
    job = cluster.detach("--tenant", "small", "-n", 12, program, "--", 600)
    if not until(lambda: "ready" in cluster.call("logs", job)[1], 90):
        cannot_tell("the ranks did not all have their turns")
    node = cluster.listing("threads", job)[0]["node"]
    cluster.kill(node)
    cluster.start(node)
    status, _, err = cluster.call("wait", job, limit=80)
    kills = sum(cluster.log(node).count("past a quota") for node in cluster.nodes)
    verdict(status == 0 and kills == 0, f"status {status}, and {kills} workers were killed for passing the quota. {err.strip()}")
