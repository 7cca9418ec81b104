#!/usr/bin/env python3
# Expected to fail.
"""A rank fails in a job that recovers as a whole, and another rank's node dies while its file is on its way. The file should be fetched.
But no cut or replay is possible without the failed rank, so `fetch` has only what was in the last cut, and fails."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("coupled-failure-loses-files.c"))
with Cluster(nodes=4) as cluster:
    job = cluster.detach("-n", 2, "--recovery", "job", "--checkpoint-every", "never", program)
    until(lambda: "written" in cluster.call("logs", job)[1], 60) or cannot_tell("the job did not start")
    homes = {thread["rank"]: thread["node"] for thread in cluster.listing("threads", job)}
    cluster.call("move", job, "--rank", 1, "--to", next(node for node in cluster.nodes if node not in homes.values()))
    until(lambda: "yet to deliver" in cluster.call("jobs")[1], 20) or cannot_tell("the delivery was not seen")
    cluster.kill(homes[0])
    cluster.call("wait", job)
    status, _, err = cluster.call("fetch", job)
    verdict(status == 0, f"fetch had status {status}. {err.strip()}")
