#!/usr/bin/env python3
"""A queued job needs most of the cluster, and a job that overtook it runs on. A third tenant's array must not wait for that with most
memory free. Once the overtaker has gone, the large job must start, although it is beyond its share and the array is endless."""
from batch_jobs import TASK, demand, info, status
from rig import Cluster, cannot_tell, until, verdict

with Cluster(nodes=2, cpus=4, memory="600MiB") as cluster:
    for tenant in "second", "third":
        cluster.call("tenant", "add", tenant)
    holder = cluster.detach("--reserve", "400MiB", TASK, "--", "sleep", 600_000)
    large = cluster.detach("--queue", "-n", 2, "--reserve", "480MiB", TASK)
    overtaker = cluster.detach("--tenant", "second", "--queue", "--reserve", "200MiB", TASK, "--", "sleep", 600_000)
    until(lambda: info(cluster, overtaker)["state"] == "running", 60) or cannot_tell("nothing overtook the large job")
    cluster.call("cancel", holder)
    cluster.call("wait", holder)
    array = cluster.detach("--tenant", "third", "--array", "0-99999%4", "--reserve", "100MiB", TASK, "--", "sleep", 700)
    demand(until(lambda: info(cluster, array)["tasks"]["succeeded"] > 20, 90), f"the array is held up: {info(cluster, array)['waiting']}")
    cluster.call("cancel", overtaker)
    verdict(status(cluster, "wait", large, limit=120) == 0, f"the large job waits for {info(cluster, large)['waiting']}")
