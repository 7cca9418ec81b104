#!/usr/bin/env python3
# Runs alone.
"""A program that has taken over its worker must not take an honest tenant's share from a node's arbiter: not by running without a grant,
nor by blocking on the cores that it was granted, nor by flooding the bells. The honest tenant has three times its weight."""
import time
from pathlib import Path

from arbiter_rig import CORES, Withheld, arbitrated_node, workers
from host_steal import is_short
from kernel_shares import mean_cpus, submit
from rig import build, cannot_tell, until, verdict

HERE = Path(__file__).resolve().parent
# A cheat is stopped for a second or two at a time, so a shorter window could hold one burst too many.
SECONDS = 10
loads, hostile = build(HERE / "loads.c"), build(HERE.parents[1] / "programs/native/hostile.c")

with arbitrated_node() as cluster:
    honest, seen = submit(cluster, loads, "honest", 3, 8, "spin", 1), []
    for trick, ranks, due in [("spin", CORES, 0.75), ("squat", CORES, 1), ("ring", 1, 0.75)]:
        job = submit(cluster, hostile, trick, 1, ranks, trick, CORES)
        if not until(lambda job=job: "attacking" in cluster.call("logs", job)[1], 60):
            cannot_tell(f"{trick} did not begin")
        time.sleep(2)
        withheld = Withheld(cluster)
        got, stolen = mean_cpus(cluster, {"honest": honest, "cheat": job}, SECONDS), withheld.part()
        seen.append(f"beside {trick}, {got['honest']:.2f} CPUs against {got['cheat']:.2f}")
        if is_short(got["honest"], due * CORES, stolen):
            verdict(False, f"the honest tenant was due {due * CORES} CPUs, and got, {seen[-1]}")
        if not workers(cluster, job):
            cannot_tell(f"{trick} ended too soon")
        cluster.call("cancel", job)
        if not until(lambda job=job: not workers(cluster, job), 60):
            verdict(False, f"the worker that tried {trick} outlived its job")
    verdict(True, "the honest tenant got, " + "; ".join(seen))
