#!/usr/bin/env python3
"""Two jobs' mail fills their quota for longer than it takes to fail a job that can never go on. But one has a receiver that is only slow,
and the other's quota is held by a job that will end. Both must finish.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

slow, exchange = (build(Path(__file__).with_name(name)) for name in ("slow-to-receive.c", "exchange.c"))
with Cluster(nodes=3) as cluster:
    cluster.call("tenant", "add", "small", "--max-memory", "96MiB")
    cluster.call("tenant", "set", "default", "--max-memory", "1280MiB")
    jobs = {"the slow receiver's": cluster.detach("--tenant", "small", "-n", 24, slow, "--", 1)}
    holder = cluster.detach(slow, "--", 1150)
    until(lambda: "asleep" in cluster.call("logs", holder)[1], 30) or cannot_tell("the job that holds the quota did not start")
    jobs["the crowded"] = cluster.detach("-n", 12, exchange, "--", 1, 2 << 20)
    until(lambda: sum("--max-memory" in (it["waiting"] or "") for it in cluster.listing("jobs")) == 2, 45) or cannot_tell("the quota was not filled")
    for which, job in jobs.items():
        status, _, err = cluster.call("wait", job, limit=150)
        if status != 0:
            verdict(False, f"{which} job has status {status}. {err.strip()}")
    verdict(True, "both jobs finished")
