#!/usr/bin/env python3
# Runs alone.
"""An array of trivial tasks is accepted at once, runs quickly, and leaves nothing reserved.

To measure, give the number of tasks and of nodes, and then the tasks' arguments: `many-trivial-tasks.py 100000 16 say 0`."""
import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from batch_jobs import TASK, demand, demand_each_once, expect, get, status
from fair_share import MOST_EXCUSED
from host_steal import Stalls, Steal
from rig import Cluster, until, verdict

TASKS, NODES = map(int, sys.argv[1:3] or (4000, 4))
MOST_STALL_S = 0.25
stalls = Stalls()
with Cluster(nodes=NODES, cpus=1) as cluster:
    began, steal = time.time(), Steal()
    array = cluster.detach("--array", f"1-{TASKS}", TASK, "--", *sys.argv[3:])
    accepted_s = time.time() - began
    expect("the array's status", status(cluster, "wait", array, limit=TASKS / 20), 0)
    rate, left = TASKS / (time.time() - began), max(1 - steal.part(), 1 - MOST_EXCUSED)
    expect("the tasks that succeeded", [it["task"] for it in cluster.listing("jobs", array, "--state", "succeeded")], list(range(1, TASKS + 1)))
    demand_each_once(cluster, array, range(1, TASKS + 1) if "say" in sys.argv else [])

    def reserved():
        return [it for it in cluster.listing("tenant", "list") + cluster.listing("nodes") if it["threads"] or it["memory_bytes"]]

    demand(until(lambda: not reserved(), 10), f"something stays reserved: {reserved()}")
    expect("the status of rm", status(cluster, "rm", array), 0)
    effort = json.loads(get(cluster, "/v1/cluster"))["effort"]
# The rate is bound by CPU, and a decision is timed by the clock, so what the host took is allowed for.
stalled_s = min(stalls.most_s(effort["longest_decision_s"]), MOST_STALL_S)
figures = f"accepted in {accepted_s:.2f} s, {rate:.0f} tasks a second; the host took {stalled_s} s at once; the leader's effort was {effort}"
verdict(accepted_s < 1 and rate > left * 1000 * NODES / 16 and effort["longest_decision_s"] - stalled_s < 0.05, figures)
