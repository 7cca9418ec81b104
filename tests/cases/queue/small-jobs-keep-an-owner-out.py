#!/usr/bin/env python3
"""A borrower's many small jobs must give way to another tenant's first job (M7, C9).

One tenant starts 60 tiny jobs that sleep, and their workers fill two nodes of 256 MiB. Another tenant, which has nothing, then runs one tiny thread. One of the borrower's jobs
should be suspended for it. It never starts, and `jobs` shows it as running, with no reason to wait. CONTROL=1 has the borrower fill the nodes with one job's threads."""
# Expected to fail.
import time

from queue_common import CONTROL, STEPS, info, must
from rig import Cluster, verdict

with Cluster(nodes=2, cpus=1, memory="256MiB") as cluster:
    must(cluster, "tenant", "add", "owner")
    if CONTROL:
        cluster.detach("-n", 100, STEPS, "--", "hold-mib", 3, "sleep-ms", 900_000)
    for _ in range(0 if CONTROL else 60):
        cluster.detach(STEPS, "--", "sleep-ms", 900_000)
    time.sleep(5)
    job = cluster.detach("--tenant", "owner", STEPS)
    status = cluster.call("wait", job, limit=90)[0]
    found, used = info(cluster, job), [it["memory_bytes"] >> 20 for it in cluster.listing("nodes")]
verdict(status == 0, f"status {status}, with {used} MiB in use: it is {found['state']}, and waits for {found['waiting']!r}")
