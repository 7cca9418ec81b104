#!/usr/bin/env python3
"""Two pthreads each add 10 to a total, under a mutex with priority inheritance. The total must be 20."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("ordinary.c"), "-fopenmp")
with Cluster(nodes=2) as cluster:
    status, out, err = cluster.call("run", program, "--", "inherit")
    verdict((status, out) == (0, "20\n"), f"status {status}, with the total {out.strip()}. {err.strip()}")
