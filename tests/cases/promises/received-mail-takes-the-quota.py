#!/usr/bin/env python3
"""A rank sends 100 MiB, hears that all of it has been received, and then asks for 95 MiB under a quota of 100 MiB.
What is kept only for a replay can be given up after a checkpoint, so the allocation must succeed."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("sends-then-allocates.c"))
with Cluster(nodes=2, cpus=1) as cluster:
    cluster.call("tenant", "set", "default", "--max-memory", "100MiB")
    status, out, err = cluster.call("run", "-n", 2, "--recovery", "thread", program, "--", 100, 95)
    verdict((status, out) == (0, "allocated\n"), f"the job ended with status {status}: {(out + err).strip()[:200]}")
