#!/usr/bin/env python3
"""Queued jobs that each fit the quota alone must all succeed, and one that does not must be refused (P4).

A tenant has 400 MiB. It queues eight separate jobs that allocate 150 MiB, and one that allocates 450 MiB. Nothing is known of their sizes, so all start."""
from queue_common import STEPS, must
from rig import Cluster, verdict

with Cluster(nodes=2, cpus=2) as cluster:
    must(cluster, "tenant", "set", "default", "--max-memory", "400MiB")
    jobs = [cluster.detach("--queue", STEPS, "--", "sleep-ms", 1000, "hold-mib", mib, "sleep-ms", 2000) for mib in [150] * 8 + [450]]
    statuses = [cluster.call("wait", job, limit=60)[0] for job in jobs]
verdict(statuses == [0] * 8 + [3], f"the jobs ended with {statuses}")
