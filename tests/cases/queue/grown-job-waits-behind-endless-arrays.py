#!/usr/bin/env python3
"""A queued job starts small, grows to most of the cluster, and is suspended for another tenant's endless array. It should still end."""
from batch_jobs import TASK, info, status
from rig import Cluster, cannot_tell, until, verdict

with Cluster(nodes=2, cpus=4, memory="600MiB") as cluster:
    cluster.call("tenant", "add", "other")
    job = cluster.detach("--queue", "-n", 2, "--recovery", "job", TASK, "--", "take", 480, "sleep", 15_000)
    until(lambda: info(cluster, job)["memory_bytes"] > 960 << 20, 60) or cannot_tell("the job did not grow")
    cluster.detach("--tenant", "other", "--array", "0-99999%4", "--reserve", "90MiB", TASK, "--", "sleep", 700)
    verdict(status(cluster, "wait", job, limit=100) == 0, f"the job waits for {info(cluster, job)['waiting']}")
