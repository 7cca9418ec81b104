#!/usr/bin/env python3
"""A tenant with a quota of 32 MiB uploads one file of 512 MiB, and submits eight jobs that each name it as 5,000 inputs.

The jobs may run, fail or be refused, but each node must keep within its `--memory` of 256 MiB (O13, I6).
Instead the node writes the file's checksums 5,000 times into each worker's first message, in memory of its own that nobody counts.
With CONTROL=1 each job names the file five times.
"""
# Expected to fail.
import time

from rig import SCRATCH, Cluster, build, verdict
from tenants_rig import CONTROL, MIB, ORDINARY, MemoryWatch, ask, digest_of, tenant

program, large = build(ORDINARY), SCRATCH / "large"
with large.open("wb") as file:
    file.truncate(512 * MIB)
with Cluster(nodes=2, memory="256MiB") as cluster:
    lab = tenant(cluster, "lab", "--max-threads", 8, "--max-memory", "32MiB", "--max-storage", "600MiB")
    cluster.call("run", "--input", large, program, config=lab)
    watch, digest = MemoryWatch(cluster, cluster.nodes, 2500), digest_of(cluster, large)
    inputs = [{"name": str(number), "digest": digest} for number in range(5 if CONTROL else 5000)]
    job = {"name": "ordinary", "program": digest_of(cluster, program), "ranks": 1, "inputs": inputs}
    statuses = {ask(cluster, lab, "POST", "/v1/jobs", job | {"key": str(key)})[0] for key in range(8)}
    time.sleep(10)
    verdict(max(watch.peaks.values()) < 256, f"the submissions got {statuses}; the peaks of the nodes' own processes, in MiB: {watch.peaks}")
