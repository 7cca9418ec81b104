#!/usr/bin/env python3
"""Two ranks have each filled their node in two steps, one after the other. After a crash each replay has half of it, and waits for the rest.
The job must end, so one of them must give way and then hold back. That is tried with both kinds of recovery.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *
from contextlib import ExitStack

program = build(Path(__file__).with_name("two-steps.c"))
with ExitStack() as clusters:
    jobs = []
    for recovery in "thread", "job":
        cluster = Cluster(nodes=3, cpus=2, memory="1GiB")
        for node in "node1", "node2":
            # Too small for a buffer, so both ranks need node0. But the cluster as a whole has room for both their peaks.
            cluster.commands[node][-1] = "384MiB"
        clusters.enter_context(cluster)
        job = cluster.detach("-n", 2, "--recovery", recovery, "--checkpoint-every", "never", program, "--", 350)
        cluster.call("move", job, "--to", "node0")
        jobs.append((recovery, cluster, job))
    for _, cluster, job in jobs:
        until(lambda: cluster.call("logs", job)[1].count("ready") == 2, 90) or cannot_tell("the ranks did not have their turns")
        cluster.kill("node0")
        cluster.start("node0")
    ends = {recovery: (cluster.call("wait", job, limit=150)[0], cluster.log("node0").count("gives way")) for recovery, cluster, job in jobs}
    verdict(all(status == 0 for status, _ in ends.values()), f"each job's status, and how often a replay gave way: {ends}")
