#!/usr/bin/env python3
"""A rank fails in a job that recovers as a whole, and another rank's node dies while its file is on its way. The whole file must be fetched."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("coupled-failure-loses-files.c"))
with Cluster(nodes=4) as cluster:
    job = cluster.detach("-n", 2, "--recovery", "job", "--checkpoint-every", "never", program)
    until(lambda: "written" in cluster.call("logs", job)[1], 60) or cannot_tell("the job did not start")
    homes = {thread["rank"]: thread["node"] for thread in cluster.listing("threads", job)}
    cluster.call("move", job, "--rank", 1, "--to", next(node for node in cluster.nodes if node not in homes.values()))
    until(lambda: "yet to deliver" in cluster.call("jobs")[1], 20) or cannot_tell("the delivery was not seen")
    cluster.kill(homes[0])
    ended = cluster.call("wait", job)[0]
    status, _, err = cluster.call("fetch", job)
    size = (SCRATCH / "result").stat().st_size if (SCRATCH / "result").exists() else 0
    verdict((ended, status, size) == (3, 0, 200 << 20), f"the job had status {ended}. fetch had status {status}, and got {size} bytes. {err.strip()}")
