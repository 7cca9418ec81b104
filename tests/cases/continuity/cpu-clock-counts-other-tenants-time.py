#!/usr/bin/env python3
"""Three tenants compute on a node of one core that has `--cgroups`. Each program's `clock` should show the CPU time that it has had (N17).
It shows three times as much, since the others' turns count too.

CONTROL=1 runs one tenant alone."""
# Needs root.
# Runs alone.
import os
import time
from pathlib import Path

from rig import Cluster, build, skip, verdict


def cpu_s(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


program = build(Path(__file__).with_name("cpu-timer.c"))
cluster = Cluster(nodes=1, cpus=1)
cluster.commands["node0"] += ["--single-machine", "--cgroups"]
cluster.wrappers["node0"] = ["taskset", "-c", min(os.sched_getaffinity(0))]
with cluster:
    "by cgroup weights" in cluster.log("node0") or skip("the node cannot make cgroups")
    jobs = []
    for tenant in "a" if os.environ.get("CONTROL") else "abc":
        cluster.call("tenant", "add", tenant)
        jobs.append(cluster.detach("--tenant", tenant, program))
    time.sleep(10)
    seen = sum(int(cluster.call("logs", job)[1].split()[-1]) for job in jobs) / 1000
    used = sum(map(cpu_s, cluster.family("node0")[1:]))
verdict(seen < 1.5 * used, f"the programs are told of {seen:.1f} s of CPU in all, and their workers have used {used:.1f} s")
