#!/usr/bin/env python3
"""A job of 120 ranks takes over its worker, and tells its node once that each rank has printed 512 KiB, after a gap of one byte. Then it sleeps.

Such a worker should be stopped or ignored, and other tenants must not wait for it (I5).
Instead the node offers those 60 MiB to the leader for ever, at no charge, and pauses after each request that stores nothing. Another tenant's
thread gets one turn in each round, so its job that prints 20 MiB takes about 40 s, and not one. With CONTROL=1 there is no gap.
"""
# Expected to fail.
import time

from rig import Cluster, build, cannot_tell, verdict
from tenants_rig import CONTROL, HERE, ORDINARY, tenant

ordinary, hostile = build(ORDINARY), build(HERE / "output_with_gaps.c", "-Itests/programs/native")
cluster = Cluster(nodes=1, cpus=2)
cluster.commands["node0"].append("--single-machine")
with cluster:
    mallory = tenant(cluster, "mallory", "--max-threads", 120, "--max-memory", "64MiB", "--max-storage", "100MiB")
    other = tenant(cluster, "other")

    def prints(limit: float) -> tuple[int | None, float, int]:
        began = time.time()
        status, out, _ = cluster.call("run", ordinary, "--", "print", 20 << 10, config=other, limit=limit)
        return status, time.time() - began, len(out) >> 10

    status, alone, _ = prints(30)
    if status != 0:
        cannot_tell("the other tenant's job fails even alone")
    cluster.detach("-n", 120, "--recovery", "thread", "--checkpoint-every", "never", hostile, "--", 0 if CONTROL else 1, config=mallory)
    time.sleep(6)
    status, took, kib = prints(20 + 5 * alone)
    verdict(status == 0, f"the other tenant's job took {alone:.1f} s alone; beside the sleeping one it had printed {kib} of 20,480 KiB after {took:.1f} s")
