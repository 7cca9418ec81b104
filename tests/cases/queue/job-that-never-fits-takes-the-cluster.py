#!/usr/bin/env python3
"""A job whose ranks can never all be placed must be refused, and must not keep other tenants out (Q1, Q5, M7).

Three nodes have 1 GiB each. One tenant asks for 4 ranks that each reserve about 650 MiB. That fits as a sum, but a node holds
only one such rank. Another tenant of the same weight then runs a job that allocates 200 MiB.

The first job should be refused, and the second should succeed. The first is accepted and waits for ever, and all its memory
counts as taken, so the second waits for ever too, on an empty cluster. CONTROL=1 asks for the same memory in 12 ranks."""
# Expected to fail.
from queue_common import CONTROL, STEPS, info, must
from rig import Cluster, verdict

with Cluster(nodes=3, cpus=1, memory="1GiB") as cluster:
    for tenant in ("wide", "other"):
        must(cluster, "tenant", "add", tenant)
    ranks = 12 if CONTROL else 4
    each = f"{int(0.92 * sum(it['memory_capacity_bytes'] for it in cluster.listing('nodes')) / ranks) >> 20}MiB"
    refused, out, _ = cluster.call("run", "--detach", "--tenant", "wide", "--queue", "-n", ranks, "--reserve", each, STEPS, "--", "say", 0, "sleep-ms", 600_000)
    cluster.call("wait", out.strip(), limit=5)
    other = cluster.detach("--tenant", "other", STEPS, "--", "hold-mib", 200)
    status = cluster.call("wait", other, limit=80)[0]
    has_run = not refused and bool(cluster.call("logs", out.strip())[1])
    used = sum(it["memory_bytes"] for it in cluster.listing("nodes")) >> 20
    found = (f"the wide job {'was refused' if refused else 'ran' if has_run else 'was accepted and never ran'}; with {used} MiB of the nodes in use, "
             f"the other tenant's has status {status}, {info(cluster, other)['waiting']!r}")
verdict(status == 0 and (refused == 125 or has_run), found)
