#!/usr/bin/env python3
# Expected to fail.
"""A node dies, and no other has room for its thread. `tidewater jobs` should say so, since only the operator can mend that.
It says for ever that the thread is "being restored", while the thread is handed to the same full node every two seconds."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("work.c"))
with Cluster(nodes=3, memory="400MiB") as cluster:
    job = cluster.detach("-n", 3, program, "--", "hot", 220, 10**6)
    if not until(lambda: cluster.call("logs", job)[1].count("warm") == 3, 60) or cluster.call("health", "--wait")[0] != 0:
        cannot_tell("the job did not start")
    cluster.kill("node0")

    def why():
        return cluster.listing("jobs")[0]["waiting"] or ""

    explained = until(lambda: any(word in why() for word in ("room", "memory", "full", "fit")), 40)
    epoch = max(thread["epoch"] for thread in cluster.listing("threads", job))
    verdict(bool(explained), f"the job says \"{why()}\", and the lost thread is at epoch {epoch}")
