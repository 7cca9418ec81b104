#!/usr/bin/env python3
"""A thread's worker has crashed 24 times, one short of the limit. Then its machine stalls the next one, until the node gives up waiting for it.
That is not the program's doing, so the job must finish."""
import os
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Cluster, build, cannot_tell, until, verdict

TICKS = 300
program = build(Path(__file__).resolve().parent.parent / "control/jobs.c")
with Cluster(nodes=2) as cluster:
    cluster.workers_may_crash = True
    job, epoch = cluster.detach("--checkpoint-every", "1s", program, "--", "tick", TICKS), 0
    for number in [signal.SIGABRT] * 24 + [signal.SIGSTOP]:
        restored = until(lambda last=epoch: [it for it in cluster.listing("threads", job) if it["state"] == "running" and it["epoch"] > last], 30)
        restored or cannot_tell("the thread was not restored")
        epoch = restored[0]["epoch"]
        os.kill(cluster.family(restored[0]["node"])[-1], number)
    status, _, err = cluster.call("wait", job, limit=120)
    logs = "".join(map(cluster.log, cluster.nodes))
    (logs.count("died; its threads") == 24 and "in time" in logs) or cannot_tell("the workers were not lost as planned")
    lines = cluster.call("logs", job)[1].splitlines()
    verdict(status == 0 and lines == [f"tick {n}" for n in range(TICKS)], f"the job had status {status}, and {len(lines)} lines. {err.strip()}")
