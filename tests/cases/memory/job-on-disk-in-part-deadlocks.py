#!/usr/bin/env python3
"""The owner keeps half of the memory for good, and the borrower's ring of ranks no longer fits. Its ranks must take turns until it ends.
The owner is so heavy that it owes the whole ring no turn in that time."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Cluster, verdict
from ring_jobs import demand, demand_right_end, info, start

with Cluster(nodes=2, memory="200MiB") as cluster:
    cluster.call("tenant", "add", "owner", "--weight", 100)
    borrower = start(cluster, 12, 18, 4, 2000, options=("--recovery", "thread"))
    owner = start(cluster, 2, 55, 1, 1000000, options=("--tenant", "owner"))
    suspended = info(cluster, borrower).get("suspended_threads", 0)
    demand(0 < suspended < 12, f"{suspended} of the borrower's 12 ranks were suspended")
    demand_right_end(cluster, borrower, 12, 4, limit=120)
    demand(not info(cluster, owner)["waiting"], "the owner was disturbed")
verdict(True, f"it ended with {suspended} ranks on disk")
