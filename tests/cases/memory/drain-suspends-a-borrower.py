#!/usr/bin/env python3
"""Each of three nodes is filled by one thread, of which one is an owner's. A drain must suspend one borrower, whether it is the owner's node
that is drained or a borrower's. The owner must never be suspended, and nobody may lose work."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Cluster, until, verdict
from ring_jobs import demand, demand_right_end, info, start

ROUNDS = 90
with Cluster(nodes=3, cpus=1, memory="250MiB") as cluster:
    cluster.call("tenant", "add", "owner", "--weight", 100)
    jobs = [start(cluster, 1, 160, ROUNDS, 500, options=("--tenant", it)) for it in ("owner", "default", "default")]
    for job in jobs[:2]:
        node = cluster.listing("threads", job)[0]["node"]
        status, _, err = cluster.call("drain", node)
        demand(status == 0, f"the drain had status {status}: {err.strip()}")
        on_disk = [info(cluster, it)["suspended_threads"] for it in jobs]
        demand(on_disk[0] == 0 and sum(on_disk) == 1, f"these threads of the owner and the borrowers are on disk: {on_disk}")
        cluster.call("undrain", node)
        demand(until(lambda: not any(info(cluster, it)["waiting"] for it in jobs), 30), "the borrower did not come back")
    for job in jobs:
        demand_right_end(cluster, job, 1, ROUNDS)
verdict(True, "both drains ended, and nothing was lost")
