#!/usr/bin/env python3
"""The twelve ranks of an MPI job take turns to use a buffer of 600 MiB, on three nodes of 1 GiB. One node crashes once, and comes back.
The job must roll back and end, so the ranks' replays must take turns too.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from rig import *

HERE = Path(__file__).resolve().parent
program = build(HERE / "take-turns.c")
with Cluster(nodes=3, memory="1GiB") as cluster:
    job = cluster.detach("-n", 12, program, "--", 600)
    if not until(lambda: "ready" in cluster.call("logs", job)[1], 90):
        cannot_tell("the ranks did not all have their turns")
    node = cluster.listing("threads", job)[0]["node"]
    cluster.kill(node)
    cluster.start(node)
    status, _, err = cluster.call("wait", job, limit=70)
    running = sum(thread["state"] == "running" for thread in cluster.listing("threads", job))
    verdict(status == 0, f"{'it still waited after 70 s' if status is None else 'status ' + str(status)}, with {running} ranks running. {err.strip()}")
