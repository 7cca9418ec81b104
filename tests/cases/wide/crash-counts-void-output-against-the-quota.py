#!/usr/bin/env python3
"""A rank with --cpus prints 12 MiB under a storage limit of 20 MiB, and its worker is killed before that is committed. The lost
copy's output does not count against the restored one, whether that first prints or first writes a `scratch` file."""
from pathlib import Path

from rig import Cluster, build, until, verdict
from wide_faults import kill_workers, stored_bytes

program, jobs = build(Path(__file__).with_name("prints.c")), {}
with Cluster(nodes=3, cpus=2, memory="4GiB") as cluster:
    for tenant, words in {"prints": [], "scratch": ["scratch"]}.items():
        cluster.call("tenant", "add", tenant, "--max-storage", "20MiB")
        jobs[tenant] = cluster.detach("--tenant", tenant, "--cpus", 2, program, "--", 12, 8, *words)
    if not until(lambda: all(stored_bytes(cluster, it) >= 12 << 20 for it in jobs), 180):
        verdict(False, f"the output was not stored: {cluster.listing('jobs')}")
    for node in cluster.nodes:
        kill_workers(cluster, node)
    for tenant, job in jobs.items():
        status, _, why = cluster.call("wait", job, limit=300)
        _, out, err = cluster.call("logs", job)
        if status != 0 or len(out) != 12 << 20:
            verdict(False, f"{tenant}: status {status}, with {len(out)} bytes printed: {why.strip()} {err.strip()[-300:]}")
verdict(True, "both jobs succeeded")
