#!/usr/bin/env python3
"""A queued job within its tenant's share must have borrowers suspended for it, even behind one that is beyond the share (Q7, M7).

A borrower fills the cluster. A tenant of the same weight queues a job that needs 70% of it, which rightly waits, and then one that needs 15%. The second may overtake, since it fits into
what the first would leave, and it is within the share. It should run in seconds. It waits for as long as the borrower runs, and its tenant gets nothing. CONTROL=1 leaves out the first job."""
# Expected to fail.
from queue_common import CONTROL, STEPS, info, must
from rig import Cluster, until, verdict

with Cluster(nodes=2, cpus=2, memory="512MiB") as cluster:
    must(cluster, "tenant", "add", "owner")
    borrower = cluster.detach("-n", 16, STEPS, "--", "hold-mib", 51, "say", 0, "sleep-ms", 900_000)
    until(lambda: len(cluster.call("logs", borrower)[1].splitlines()) == 16, 40)
    if not CONTROL:
        cluster.detach("--tenant", "owner", "--queue", "-n", 60, "--reserve", "10MiB", STEPS)
    job = cluster.detach("--tenant", "owner", "--queue", "-n", 13, "--reserve", "10MiB", STEPS)
    status = cluster.call("wait", job, limit=80)[0]
    found = f"status {status}, with {info(cluster, borrower)['suspended_threads']} of the borrower's threads suspended: {info(cluster, job)['waiting']!r}"
verdict(status == 0, found)
