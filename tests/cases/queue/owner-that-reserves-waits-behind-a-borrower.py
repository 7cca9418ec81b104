#!/usr/bin/env python3
"""A job within its tenant's share must have room made for it on a node, whether or not it gives `--reserve` (M7, Q5, Q7).

A borrower's 12 threads of 50 MiB lie evenly on three nodes of 512 MiB, so over half of the cluster is free. A tenant of four times the weight runs one thread with
`--reserve 320MiB`. Two moves or suspensions would make room, and the job should run within seconds. It waits for as long as the borrower runs.
CONTROL=1 leaves out `--reserve`, so the thread allocates the same memory after its start."""
# Expected to fail.
from queue_common import CONTROL, STEPS, info, must
from rig import Cluster, until, verdict

with Cluster(nodes=3, cpus=2, memory="512MiB") as cluster:
    must(cluster, "tenant", "add", "owner", "--weight", 4)
    borrower = cluster.detach("-n", 12, STEPS, "--", "hold-mib", 50, "say", 0, "sleep-ms", 900_000)
    until(lambda: len(cluster.call("logs", borrower)[1].splitlines()) == 12 and info(cluster, borrower)["memory_bytes"] >= 600 << 20, 30)
    job = cluster.detach("--tenant", "owner", *([] if CONTROL else ["--reserve", "320MiB"]), STEPS, "--", "hold-mib", 318)
    status = cluster.call("wait", job, limit=90)[0]
    found = f"status {status}, with {[it['memory_bytes'] >> 20 for it in cluster.listing('nodes')]} MiB in use: {info(cluster, job)['waiting']!r}"
verdict(status == 0, found)
