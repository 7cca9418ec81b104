#!/usr/bin/env python3
"""Jobs must not deadlock on memory.

Two queued jobs of one tenant each fit alone. The first has a rank of 230 MiB on each of two nodes of 456 MiB. The second holds 150 MiB and wants 100 more,
which its quota allows, but no node has room beside the first. The first then wants 200 MiB more, for which the second holds the quota.
CONTROL=1 sets no quota."""
from pathlib import Path

from queue_common import CONTROL, info, must
from rig import Cluster, build, until, verdict

NEEDS = build(Path(__file__).with_name("needs.c"), "-pthread")
with Cluster(nodes=2, cpus=1, memory="512MiB") as cluster:
    if not CONTROL:
        must(cluster, "tenant", "set", "default", "--max-memory", "750MiB")
    first = cluster.detach("--queue", "-n", 2, NEEDS, "--", "map-mib", 230, "say", 0, "sleep-ms", 8000, "if-rank", 0, "map-mib", 200, "sleep-ms", 1000, "send", 1, "receive", 1)
    until(lambda: cluster.call("logs", first)[1].count("\n") == 2, 30)
    second = cluster.detach("--queue", NEEDS, "--", "map-mib", 150, "say", 0, "map-mib", 100)
    until(lambda: all(it["exit_status"] is not None for it in cluster.listing("jobs")), 200)
    jobs = [info(cluster, it) for it in (first, second)]
verdict(all(it["exit_status"] == 0 for it in jobs), f"{[(it['state'], it['waiting']) for it in jobs]}")
