#!/usr/bin/env python3
# Needs root.
"""A buffer keeps its contents through realloc, however recently its thread has moved,
even where the kernel hands out transparent huge pages (the default on Debian and RHEL)."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *
from huge_pages import as_if_always

program = build(Path(__file__).with_name("regrow.c"))
with Cluster(nodes=2) as cluster:
    job = cluster.detach(program)
    until(lambda: "started" in cluster.call("logs", job)[1], 30) or cannot_tell("the job did not start")
    here = cluster.listing("threads", job)[0]["node"]
    cluster.call("move", job, "--to", here)  # Keeps the planner's hands off.
    as_if_always(cluster, here)
    until(lambda: "saved" in cluster.call("logs", job)[1], 60) or cannot_tell("the job took no checkpoint")
    cluster.call("move", job, "--to", next(node for node in cluster.nodes if node != here))
    status = cluster.call("wait", job)[0]
    last = cluster.call("logs", job)[1].splitlines()[-1]
    verdict(status == 0 and last.startswith("0 bytes"), f"the job's status is {status}, and it says: {last}")
