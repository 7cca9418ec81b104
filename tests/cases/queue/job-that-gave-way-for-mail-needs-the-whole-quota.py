#!/usr/bin/env python3
"""A job that has given way "goes on once it fits" (QUEUE.md). No fault.

Two tasks each need 200 of 300 MiB with their mail, and one gives way. While the other runs, the tenant starts a long job of 40 MiB. The
task must go on when the other ends, since 260 MiB are free. CONTROL=1 leaves the long job out. FIRST=1 starts one of 1 MiB before the
tasks, and then neither ever gives way."""
import os

from needy_jobs import submit
from queue_common import CONTROL, info, must
from rig import Cluster, cannot_tell, until, verdict

with Cluster(nodes=2, cpus=2) as cluster:
    must(cluster, "tenant", "set", "default", "--max-memory", "300MiB")
    if is_first := os.environ.get("FIRST"):
        submit(cluster, "--name lasting", "sleep-ms 100000000")
    job = submit(cluster, "--array 1-2 -n 2", "map-mib 68 sleep-ms 5000 piece-kib 64 send 480 receive 480 say 1 sleep-ms 8000")
    if not is_first:
        until(lambda: cluster.call("logs", job)[1] and info(cluster, job)["suspended_threads"], 90) or cannot_tell("no task gave way")
        CONTROL or submit(cluster, "--name lasting", "map-mib 40 sleep-ms 100000000")
    status = cluster.call("wait", job, limit=180)[0]
verdict(status == 0, f"the array's status after up to 180 s is {status}")
