#!/usr/bin/env python3
"""Four jobs of a tenant with 128 MiB of quota each write a sparse file whose chunks have 64 KiB. They then take over their workers,
keep asking for those chunks, and read none of the answers.

What a node queues is 64 MiB for each tenant and 11 MiB for each worker, in buffers of up to twice that, so 216 MiB here (I6, O13).
Instead each answer counts as 64 KiB and keeps a buffer of 1 MiB, so the node's own process takes 16 times what it counts.
With CONTROL=1 the chunks are full.
"""
# Expected to fail.
import time

from rig import Cluster, build, cannot_tell, until, verdict
from tenants_rig import CONTROL, HERE, MemoryWatch, tenant

program = build(HERE / "deaf_reader.c", "-Itests/programs/native")
with Cluster(nodes=2, cpus=1, memory="256MiB") as cluster:
    mallory = tenant(cluster, "mallory", "--max-threads", 4, "--max-memory", "128MiB", "--max-storage", "300MiB")
    watch = MemoryWatch(cluster, cluster.nodes, 2000)
    jobs = [cluster.detach("--memory", "32MiB", program, "--", 1024 if CONTROL else 64, config=mallory) for _ in range(4)]
    if not until(lambda: all("attacking" in cluster.call("logs", job)[1] for job in jobs), 60):
        cannot_tell("the jobs did not write their files")
    time.sleep(10)
    verdict(max(watch.peaks.values()) < 240, f"the peaks of the nodes' own processes, in MiB: {watch.peaks}")
