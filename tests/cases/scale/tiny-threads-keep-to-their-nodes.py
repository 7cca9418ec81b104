#!/usr/bin/env python3
"""Two tenants of tiny threads contend for 40 nodes, and then a machine that has four of those is lost.
Each should come to lie evenly on half of the nodes. Lost threads were scattered among the other's, where no weight held their workers back."""
import time
from collections import Counter
from pathlib import Path

from rig import Cluster, build, cannot_tell, until, verdict

THREADS = 1300


def counts(job):
    return Counter(thread["node"] for thread in cluster.listing("threads", job) if thread["state"] == "running")


def divide(nodes):
    """Whether the jobs each lie evenly on half of so many nodes, and share none."""
    time.sleep(0.5)
    first, second = parts = [counts(job) for job in jobs]
    are_even = all(sum(part.values()) == THREADS and max(part.values()) <= 1.2 * THREADS / len(part) for part in parts)
    return are_even and not first.keys() & second.keys() and all(abs(len(part) - nodes / 2) <= 1 for part in parts)


program = build(Path(__file__).with_name("one_in_sixteen.c"))
cluster = Cluster(nodes=40, cpus=0.02)
doomed = cluster.nodes[:4]
for name in doomed:
    words = cluster.commands[name]
    words[words.index("--machine") + 1] = "doomed"
with cluster:
    jobs = []
    for tenant in ["first", "second"]:
        cluster.call("tenant", "add", tenant)
        jobs.append(cluster.detach("--tenant", tenant, "-n", THREADS, "--checkpoint-every", "never", "--recovery", "thread", program))
        if not until(lambda: time.sleep(0.5) or sum(counts(jobs[-1]).values()) == THREADS, 240):
            cannot_tell(f"the job of {tenant} did not start")
    if not until(lambda: divide(40), 120):
        verdict(False, f"after the second came, they are on {[len(counts(job)) for job in jobs]} of 40 nodes")
    cluster.kill(*doomed)
    verdict(until(lambda: divide(36), 120), f"after the loss, they are on {[len(counts(job)) for job in jobs]} of 36 nodes")
