#!/usr/bin/env python3
"""Twelve ranks each send 2 MiB to every other and then receive, which is more mail than their tenant's quota of 128 MiB can hold.
The job must say that it waits for quota, and must finish once that is raised.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("exchange.c"))
with Cluster(nodes=3) as cluster:
    cluster.call("tenant", "set", "default", "--max-memory", "128MiB")
    job = cluster.detach("-n", 12, program, "--", 1, 2 << 20)
    if not until(lambda: any("--max-memory" in (it["waiting"] or "") for it in cluster.listing("jobs")), 60):
        verdict(False, "the job did not say what it waits for")
    cluster.call("tenant", "set", "default", "--max-memory", "2GiB")
    status, _, err = cluster.call("wait", job, limit=90)
    verdict(status == 0, f"status {status} once the quota was raised. {err.strip()}")
