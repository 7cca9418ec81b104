#!/usr/bin/env python3
# Runs alone.
# Needs root.
"""A node with default flags has an arbiter hand out its cores, and runners then give way to any other thread. So when other programs
get busy on those cores, it must pace its workers, or they would starve. When the others have left, it must arbitrate again."""
import os
import subprocess
from pathlib import Path

from arbiter_rig import CORES, needs_grants
from kernel_shares import mean_cpus, submit
from rig import Cluster, build, until, verdict

loads, cores = build(Path(__file__).with_name("loads.c")), sorted(os.sched_getaffinity(0))
cluster = Cluster(nodes=1, cpus=CORES)
cluster.commands["node0"] += ["--single-machine"]
cluster.wrappers["node0"] = ["taskset", "-c", ",".join(map(str, cores[:CORES]))]
os.sched_setaffinity(0, cores[CORES:])


def await_grants(when: str) -> None:
    if not until(lambda: all(needs_grants(cluster, job) for job in jobs.values()), 120):
        verdict(False, f"{when}, two tenants contend and their runners have not been granted cores")


with cluster:
    jobs = {name: submit(cluster, loads, name, 1, 8, "spin", 1) for name in ["a", "b"]}
    await_grants("at first")
    strangers = [subprocess.Popen(["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"]) for core in cores[:CORES]]
    try:
        is_paced = until(lambda: not any(needs_grants(cluster, job) for job in jobs.values()), 30)
        got = mean_cpus(cluster, jobs, 5)
    finally:
        for stranger in strangers:
            stranger.kill()
            stranger.wait()
    # In the idle class they would get a hundredth of a CPU.
    if not is_paced or min(got.values()) < 0.1:
        verdict(False, f"beside strangers, the tenants got {got} CPUs, and the node {'paced them' if is_paced else 'went on granting cores'}")
    await_grants("once the strangers have left")
    verdict(True, f"beside strangers, the tenants got {got} CPUs")
