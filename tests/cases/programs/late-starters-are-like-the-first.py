#!/usr/bin/env python3
"""Threads that start from their worker's template must know the processor as the first ones do, and keep their own ranks.
Static and dynamic programs must both read their clocks through the vDSO."""
import pathlib
import subprocess
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from rig import SCRATCH, Cluster, build, verdict

source = pathlib.Path(__file__).with_name("starters.c")
subprocess.run(["gcc", "-O2", "-fPIE", "-pie", source, "-o", SCRATCH / "dynamic"], check=True)
with Cluster(nodes=2, cpus=1) as cluster:
    for program, ranks in [(build(source), 1200), (SCRATCH / "dynamic", 4)]:
        status, out, err = cluster.call("run", "-n", ranks, program)
        views = dict(line.split()[-2:] for line in out.splitlines())
        if status != 0 or set(views) != set(map(str, range(ranks))) or len(set(views.values())) != 1:
            verdict(False, f"{program.name} had status {status}, and {len(views)} ranks saw {len(set(views.values()))} processors: {err}")
verdict(True, "all ranks saw one processor, and their clocks agreed")
