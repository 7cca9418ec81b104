#!/usr/bin/env python3
"""A queued job that is within its tenant's share has a borrower suspended, as a plain one does."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from batch_jobs import TASK, demand, demand_each_once, expect, info, status
from rig import Cluster, until, verdict

with Cluster(nodes=3, cpus=2, memory="400MiB") as cluster:
    cluster.call("tenant", "add", "owner", "--weight", 100)
    borrower = cluster.detach("-n", 3, TASK, "--", "take", 280, "say", 0, "sleep", 600_000)
    demand(until(lambda: cluster.call("logs", borrower)[1].count("\n") == 3, 60), "the borrower did not get its memory")
    array = cluster.detach("--tenant", "owner", "--array", "0-5", "--reserve", "250MiB", TASK, "--", "take", 240, "say", 0)
    demand(status(cluster, "wait", array) == 0, f"the owner's array did not succeed: {info(cluster, array)}")
    demand_each_once(cluster, array, range(6))
    demand(until(lambda: info(cluster, borrower)["suspended_threads"] == 0, 30), "the borrower did not come back")
    expect("the borrower's state", info(cluster, borrower)["state"], "running")
verdict(True, "the owner's tasks ran, and the borrower came back")
