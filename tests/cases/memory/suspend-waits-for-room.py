#!/usr/bin/env python3
"""A node is lost, and its rank fits on no other. `suspend` is how a user would make room, so it must return: that rank is on disk already."""
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Cluster, cannot_tell, until, verdict
from ring_jobs import demand, info, start

for recovery, ranks in ("job", 3), ("thread", 1):
    with Cluster(nodes=3, memory="450MiB") as cluster:
        job = start(cluster, ranks, 330, 10**6, 100, options=("--recovery", recovery, "--checkpoint-every", "1s"))
        time.sleep(6)
        for _ in range(3 - ranks):
            start(cluster, 1, 330, 10**6, 100)
        cluster.kill(lost := cluster.listing("threads", job)[0]["node"])
        until(lambda job=job: "room" in (info(cluster, job)["waiting"] or ""), 60) or cannot_tell("no rank waits for room")
        status = cluster.call("suspend", job, limit=40)[0]
        demand(status == 0, f"with --recovery {recovery}, suspend had status {status} (None is a hang): {info(cluster, job)}")
        cluster.start(lost)
        printed = cluster.call("logs", job)[1]
        cluster.call("resume", job)
        goes_on = until(lambda job=job, printed=printed: len(cluster.call("logs", job)[1]) > len(printed) + 200, 60)
        demand(goes_on, f"with --recovery {recovery}, the job did not go on: {info(cluster, job)}")
verdict(True, "both jobs were suspended, and went on")
