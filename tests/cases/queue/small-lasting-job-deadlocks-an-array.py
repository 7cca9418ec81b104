#!/usr/bin/env python3
"""Of jobs that would wait for one another's quota, one must give way, even beside a small job that lasts (QUEUE.md). No fault.

A tenant has 200 MiB, and a long job that holds 2 MiB. Two tasks each build 150 MiB from small allocations. CONTROL=1 leaves the long job out."""
from pathlib import Path

from needy_jobs import submit
from queue_common import CONTROL, must
from rig import Cluster, build, verdict

GROWS = build(Path(__file__).with_name("grows.c"))
with Cluster(nodes=3, cpus=1) as cluster:
    must(cluster, "tenant", "set", "default", "--max-memory", "200MiB")
    CONTROL or submit(cluster, "--name lasting", "map-mib 2 sleep-ms 100000000")
    job = cluster.detach("--array", "1-2", "--time", "30s", GROWS, "--", 150, 30)
    status = cluster.call("wait", job, limit=90)[0]
verdict(status == 0, f"the array's status after up to 90 s is {status}")
