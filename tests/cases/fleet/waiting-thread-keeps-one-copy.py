#!/usr/bin/env python3
"""A job fills the memory of four nodes. One is lost for good, so its rank waits for room. Its checkpoint and log must be copied meanwhile, since that rank's other holder
is lost next. Two new nodes then join, and the job must finish. That is tried with each kind of recovery."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Cluster, build, cannot_tell, until, verdict

program = build(Path(__file__).with_name("large-ranks.c"))
for recovery in "thread", "job":
    with Cluster(nodes=4, memory="320MiB") as cluster:
        job = cluster.detach("-n", 4, "--recovery", recovery, program)
        until(lambda on=cluster, job=job: on.call("logs", job)[1].count("drew") == 4, 60) or cannot_tell("the job did not start")
        rank = next(it for it in cluster.listing("threads", job) if it["node"] in it["holders"])
        first, second = sorted(rank["holders"], key=rank["node"].__ne__)
        cluster.kill(first)
        cluster.wipe(first)
        health = cluster.call("health", "--wait", limit=60)[0]
        cluster.kill(second)
        cluster.wipe(second)
        cluster.start(first, second)
        status, _, err = cluster.call("wait", job, limit=90)
        lines = cluster.call("logs", job)[1].splitlines()
        drawn, kept = (sorted(line[5:] for line in lines if line.startswith(word)) for word in ("drew", "kept"))
        if (health, status, kept) != (0, 0, drawn):
            verdict(False, f"with --recovery {recovery}, `health --wait` had status {health} after the first loss, and the job {status} after the second. {err.strip()}")
verdict(True, "both jobs finished with the numbers that they had drawn")
