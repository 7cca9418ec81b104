#!/usr/bin/env python3
"""Ranks of a program that is linked at a fixed address keep their own statics while they message and spawn, through moves, kills and suspensions.
Such a program's processes work as a PIE's do. A job that did not name one is told how to."""
from stock_rig import (
    HERE,
    SEED,
    compare,
    disturb_ranks,
    expect,
    gcc,
    mixed_cluster,
    native,
    until,
    verdict,
)

RANKS = 9
ring = gcc("fixed-ring.c", "tools/bin/ring", "-no-pie", "-I", HERE.parents[2] / "crates/sdk/include")
with mixed_cluster(cpus=0.5) as cluster:
    expect(cluster, ["--image", "tools", "bash", "--", "-c", "exec ri${none}ng 1"], 0, native(ring, 1))
    expect(cluster, ["-n", 2, "--image", "tools", "bash", "--", "-c", "ri${none}ng 1; true"], 126, err="fixed address; name that with --with")
    expect(cluster, ["--image", "tools", "--with", "ring", "bash", "--", "-c", "exec ring 1"], 0, native(ring, 1))
    job = cluster.detach("-n", RANKS, "--checkpoint-every", "2s", ring, "--", RANKS)
    disturb_ranks(cluster, job)
    if (got := sorted(cluster.call("logs", job)[1].splitlines())) != native(ring, RANKS).splitlines():
        verdict(False, f"with SEED={SEED}, the ring printed {got}")
    compare(cluster, ["--memory=400MiB"], [gcc("processes.c", "processes", "-static", "-lm"), 80])
    verdict(until(lambda: all(len(cluster.family(node)) == 1 for node in cluster.nodes), 30), "the answers were right, and no process may be left")
