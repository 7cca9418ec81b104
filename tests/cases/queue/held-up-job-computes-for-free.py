#!/usr/bin/env python3
"""A job must not escape `--time` by keeping one thread waiting, nor be ended for only waiting.

Two tenants' first jobs hold most of their quotas. In a later job of each, with `--time 5s`, rank 0 waits for that quota. In one of them rank 1 computes
meanwhile, so it should end with 124. The other should succeed once the quota is free."""
import time

from queue_common import STEPS, must
from rig import Cluster, until, verdict

with Cluster(nodes=2, cpus=1) as cluster:
    firsts = []
    for tenant in "idle", "busy":
        must(cluster, "tenant", "add", tenant, "--max-memory", "300MiB")
        firsts.append(cluster.detach("--tenant", tenant, STEPS, "--", "hold-mib", 200, "say", 0, "sleep-ms", 600_000))
    until(lambda: all(cluster.call("logs", first)[1] for first in firsts), 30)
    words = ["--queue", "--time", "5s", "-n", 2, STEPS, "--", "if-rank", 0, "hold-mib", 150]
    idle, busy = cluster.detach("--tenant", "idle", *words), cluster.detach("--tenant", "busy", *words, "spin", 1_000_000)
    statuses = [cluster.call("wait", busy, limit=60)[0]]
    time.sleep(3)
    must(cluster, "cancel", *firsts)
    statuses.append(cluster.call("wait", idle, limit=60)[0])
verdict(statuses == [124, 0], f"the job that computed and the one that waited ended with {statuses}")
