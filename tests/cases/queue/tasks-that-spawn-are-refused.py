#!/usr/bin/env python3
"""Tasks that each fit the quota many times over must not fail for what the array's other tasks hold.

100 tasks each spawn and join four children. First they fill the allowance of workers that a quota of 200 MiB gives, and then a quota of
20 threads. CONTROL=1 runs four at once."""
from pathlib import Path

from queue_common import CONTROL, info, must
from rig import Cluster, build, verdict

NEEDS = build(Path(__file__).with_name("needs.c"), "-pthread")
with Cluster(nodes=4, cpus=2) as cluster:
    for tenant, quota in ("memory", "200MiB"), ("threads", 20):
        must(cluster, "tenant", "add", tenant, f"--max-{tenant}", quota)
        array = cluster.detach("--tenant", tenant, "--array", "0-99%4" if CONTROL else "0-99", NEEDS, "--", "sleep-ms", 500, "spawn", 4)
        if cluster.call("wait", array, limit=180)[0] != 0:
            verdict(False, f"under a quota of {tenant} the tasks were {info(cluster, array)['tasks']}: {cluster.call('logs', array)[2][:130]}")
verdict(True, "every task succeeded")
