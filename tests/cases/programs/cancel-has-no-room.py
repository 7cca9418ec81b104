#!/usr/bin/env python3
"""A job fills its cluster, and a node dies for good. The lost ranks have no room, so the job is cancelled for its files.
The ranks that have delivered must make way for those that have not."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("leftovers.c"))
with Cluster(nodes=3, memory="1GiB") as cluster:
    job = cluster.detach("-n", 3, program, "--", "large", 600)
    until(lambda: cluster.call("logs", job)[1].count("saved") == 3, 120) or cannot_tell("the job did not start")
    cluster.kill(cluster.listing("threads", job)[0]["node"])
    status, _, err = cluster.call("cancel", job, limit=90)
    if status is None:
        verdict(False, f"the job did not end: {cluster.listing('jobs')}")
    status, out, err = cluster.call("fetch", job, "--output-dir", "fetched")
    verdict(status == 0 and len(out.split()) == 3, f"{len(out.split())} of 3 files were fetched, with status {status}. {err.strip()}")
