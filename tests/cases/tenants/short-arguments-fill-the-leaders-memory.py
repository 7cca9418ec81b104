#!/usr/bin/env python3
"""A tenant with the least of quotas, and no stores, queues jobs that each have 85,000 arguments of one letter, until it is refused.

A tenant has 128 MiB of the catalog because "every leader holds all of it in memory" (storage.rs), so the leader should grow by about that much (I14).
Instead an argument is charged 3 bytes and takes 56, so the leader grows by over 2 GiB, for as long as the jobs are queued. This case kills it at 2 GiB.
With CONTROL=1 each job has one long argument.
"""
# Expected to fail.
from rig import Cluster, build, verdict
from tenants_rig import CONTROL, ORDINARY, MemoryWatch, ask, digest_of, tenant

program = build(ORDINARY)
with Cluster(nodes=2) as cluster:
    mallory = tenant(cluster, "mallory", "--max-threads", 1, "--max-memory", "32MiB", "--max-storage", "16MiB")
    cluster.detach(program, "--", "rest", config=mallory)
    job = {"name": "ordinary", "program": digest_of(cluster, program), "ranks": 1, "queue": True, "args": ["a" * 255_000] if CONTROL else ["a"] * 85_000}
    watch, accepted = MemoryWatch(cluster, ["head0"], 2048), 0
    while accepted < 600 and ask(cluster, mallory, "POST", "/v1/jobs", job | {"key": str(accepted)})[0] == 200:
        accepted += 1
    verdict(watch.peaks["head0"] < 600, f"with {accepted} queued jobs, the leader's memory rose to {watch.peaks['head0']} MiB")
