#!/usr/bin/env python3
"""A node restarts while a job on it gives way. All jobs must still end.

Under a quota of 400 MiB three queued jobs wait for one another, and the largest is being put on disk when its node is killed. CONTROL=1 kills it once the job is on disk."""
import time

from needy_jobs import submit
from queue_common import CONTROL, info, must
from rig import Cluster, cannot_tell, until, verdict

with Cluster(nodes=3, cpus=2) as cluster:
    must(cluster, "tenant", "set", "default", "--max-memory", "400MiB")
    large = submit(cluster, "--queue --name large", "hold-mib 150 sleep-ms 4000 map-mib 240")
    for _ in range(2):
        submit(cluster, "--queue --name small", "map-mib 100 sleep-ms 4000 map-mib 100 sleep-ms 3000")
    node = until(lambda: next((it["node"] for it in cluster.listing("threads", large)), None), 60)
    deadline = time.time() + 90
    while "gives way" not in cluster.log("head0"):
        time.time() < deadline or cannot_tell("no job gave way")
        time.sleep(0.001)
    if CONTROL:
        until(lambda: info(cluster, large)["suspended_threads"], 30) or cannot_tell("it never reached the disk")
    cluster.kill(node)
    cluster.start(node)
    until(lambda: sum(it["exit_status"] == 0 for it in cluster.listing("jobs")) == 3, 75)
    statuses = [it["exit_status"] for it in cluster.listing("jobs")]
verdict(statuses == [0] * 3, f"up to 75 s after the restart, the jobs' statuses are {statuses}")
