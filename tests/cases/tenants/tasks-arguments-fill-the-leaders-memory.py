#!/usr/bin/env python3
"""A tenant runs one array of 100 tasks with 85,000 arguments of one letter. The arguments are charged once, at under 5 MiB, so the leader should not hold them
once for each running task."""
from rig import Cluster, build, cannot_tell, until, verdict
from tenants_rig import ORDINARY, resident_mib

TASKS = 100
program = build(ORDINARY)
with Cluster(nodes=2, cpus=4, memory="4GiB") as cluster:
    before = resident_mib(cluster, "head0")
    array = cluster.detach("--array", f"1-{TASKS}", program, "--", "rest", *["a"] * 85_000)
    until(lambda: sum(node["threads"] for node in cluster.listing("nodes")) == TASKS, 120) or cannot_tell("not all tasks started")
    grown = resident_mib(cluster, "head0") - before
    verdict(grown < 200, f"with {TASKS} tasks running, the leader has grown by {grown} MiB")
