#!/usr/bin/env python3
"""A tenant computes on a node of one core, and the kernel shares that with two other programs. Its `clock` should show the CPU time
that it has had, and not three times as much, as it would if the others' turns counted too.

CONTROL=1 runs the tenant alone."""
# Runs alone.
import os
import subprocess
import time
from pathlib import Path

from rig import Cluster, build, verdict


def cpu_s(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


program = build(Path(__file__).with_name("cpu-timer.c"))
cluster = Cluster(nodes=1, cpus=1)
cluster.commands["node0"] += ["--single-machine"]
cluster.wrappers["node0"] = ["taskset", "-c", min(os.sched_getaffinity(0))]
with cluster:
    job = cluster.detach(program)
    spin = [*map(str, cluster.wrappers["node0"]), "timeout", "10", "sh", "-c", "while :; do :; done"]
    others = [subprocess.Popen(spin) for _ in range(0 if os.environ.get("CONTROL") else 2)]
    time.sleep(10)
    for other in others:
        other.wait()
    seen = int(cluster.call("logs", job)[1].split()[-1]) / 1000
    used = sum(map(cpu_s, cluster.family("node0")[1:]))
verdict(seen < 1.5 * used, f"the program is told of {seen:.1f} s of CPU, and its worker has used {used:.1f} s")
