#!/usr/bin/env python3
"""A rank with a file loses its node. Another, whose mail it needs for its replay, then fails and loses its node too. Both nodes come back.
The job must end with the failed rank's status, and the file must be fetched."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("failed-rank-is-lost.c"))
with Cluster(nodes=5) as cluster:
    job = cluster.detach("-n", 2, "--recovery", "thread", "--checkpoint-every", "never", program)
    until(lambda: "written" in cluster.call("logs", job)[1], 60) or cannot_tell("the job did not start")
    homes = {thread["rank"]: thread["node"] for thread in cluster.listing("threads", job)}
    spare = next(node for node in cluster.nodes if node not in homes.values())
    cluster.kill(homes[0])
    cluster.call("move", job, "--rank", 1, "--to", spare)
    until(lambda: any(word in cluster.call("jobs")[1] for word in ("ending", "failed")), 60) or cannot_tell("the rank did not fail")
    cluster.kill(spare)
    cluster.start(homes[0], spare)
    ended = cluster.call("wait", job)[0]
    status, _, err = cluster.call("fetch", job)
    size = (SCRATCH / "result").stat().st_size if (SCRATCH / "result").exists() else 0
    verdict((ended, status, size) == (3, 0, 1 << 20), f"the job had status {ended}. fetch had status {status}, and got {size} bytes. {err.strip()}")
