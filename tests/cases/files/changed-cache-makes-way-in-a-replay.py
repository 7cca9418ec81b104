#!/usr/bin/env python3
"""A thread's cache is full of changed chunks when it allocates half of its quota. The cache must make way, and do so
again in the replay after its node has crashed."""
from file_steps import info, start
from rig import Cluster, until, verdict

with Cluster(nodes=3, cpus=1) as cluster:
    cluster.call("tenant", "set", "default", "--max-memory", "300MiB")
    job = start(cluster, "write /tmp/table 220 update /tmp/table 220 allocate 150 say allocated sleep 5 read /tmp/table 220")
    until(lambda: cluster.call("logs", job)[1] or info(cluster, job)["state"] == "failed", 100)
    if info(cluster, job)["state"] != "failed":
        cluster.kill(cluster.listing("threads", job)[0]["node"])
    status = cluster.call("wait", job, limit=150)[0]
    verdict(status == 0, f"the job had status {status}: {cluster.call('logs', job)[2].strip()!r}")
