#!/usr/bin/env python3
"""Nodes have a `ulimit -f` of 200 MiB, and a job reads one of its 110 inputs of a few bytes. It should run. The cache of checked blocks was once a
file with 2 MiB or more for each input, so every node gave the job back, and it waited for ever."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("late-sum.c"))
files = [SCRATCH / "data.bin", *(SCRATCH / f"other{nth}" for nth in range(109))]
for file in files:
    file.write_bytes(bytes([2]) * 10)
cluster = Cluster(nodes=2)
cluster.wrappers = dict.fromkeys(cluster.nodes, [] if sys.argv[1:] == ["unlimited"] else ["prlimit", f"--fsize={200 << 20}"])
with cluster:
    job = cluster.detach(*(f"--input={file}" for file in files), program)
    status, _, err = cluster.call("wait", job, limit=25)
    verdict((status, cluster.call("logs", job)[1]) == (0, "started\n20\n"), f"status {status} (None is a hang). {err.strip()}")
