#!/usr/bin/env python3
"""Listing an array must cost the leader no more if its indices are written as many ranges (Q2, I14).

Two queued arrays have 450,000 tasks each: one as a single range, and one as 9,000 ranges, which is within the limit. `jobs ARRAY --state failed` should take about as much of the
leader's CPU time for either. The second takes some fifty times as much, under the leader's lock. CONTROL=1 writes the second as nine ranges."""
# Expected to fail.
from pathlib import Path

from queue_common import CONTROL, STEPS, must
from rig import Cluster, verdict

with Cluster(nodes=2, cpus=1) as cluster:
    def ticks():
        return sum(map(int, Path(f"/proc/{cluster.running['head0'].pid}/stat").read_text().rsplit(")")[1].split()[11:13]))

    gate, costs = cluster.detach(STEPS, "--", "sleep-ms", 900_000), []
    for ranges in (1, 9 if CONTROL else 9000):
        each = 450_000 // ranges
        array = cluster.detach("--after", gate, "--array", ",".join(f"{it * (each + 1)}-{it * (each + 1) + each - 1}" for it in range(ranges)), STEPS)
        before = ticks()
        must(cluster, "jobs", array, "--state", "failed", limit=150)
        costs.append(ticks() - before)
verdict(costs[1] < 5 * costs[0] + 50, f"the two listings took {costs} ticks of the leader's CPU time")
