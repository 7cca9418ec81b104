#!/usr/bin/env python3
"""A program cancels a pthread that sleeps, and joins it. It must go on, as it does natively."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("ordinary.c"), "-fopenmp")
with Cluster(nodes=2) as cluster:
    status, out, err = cluster.call("run", program, "--", "cancel")
    verdict((status, out) == (0, "cancelled\n"), f"status {status}, with the output {out!r}. {err.strip().splitlines()[-1:]}")
