#!/usr/bin/env python3
"""A tenant of weight 1 has most of every node. The owner, of weight 100, must get its memory within seconds, even for a job that
could not be admitted otherwise. The borrower must say why it waits, and come back with nothing lost."""
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Cluster, until, verdict
from ring_jobs import RING, demand, demand_right_end, info, start

# Of 0.5 s each. A borrower that ended within the 80 s that the waits below may take would free its memory unasked.
ROUNDS = 160
with Cluster(nodes=3, memory="450MiB") as cluster:
    cluster.call("tenant", "add", "owner", "--weight", 100)
    borrowers = [start(cluster, 1, 362, ROUNDS, 500) for _ in range(3)]
    for ranks, mib in (1, 150), (200, 1):
        began = time.time()
        job = cluster.detach("--tenant", "owner", "-n", ranks, RING, "--", mib, 3, 1000)
        is_served = until(lambda job=job, ranks=ranks: cluster.call("logs", job)[1].count("held") == ranks, 30)
        waited, shown = time.time() - began, [info(cluster, it) for it in borrowers]
        demand(is_served, f"the owner's {ranks} ranks did not get their memory: {info(cluster, job)}")
        suspended = [it for it in shown if it["suspended_threads"]]
        demand(len(suspended) == 1 and "suspended" in suspended[0]["waiting"], f"just one borrower should be suspended, and say so: {shown}")
        demand_right_end(cluster, job, ranks, 3)
        is_back = until(lambda: not any(info(cluster, it)["waiting"] for it in borrowers), 15)
        demand(is_back, "the borrower did not come back")
    for job in borrowers:
        demand_right_end(cluster, job, 1, ROUNDS)
verdict(True, f"the owner had its memory after {waited:.1f} s")
