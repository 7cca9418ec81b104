#!/usr/bin/env python3
"""A path that goes through a missing folder, or takes a file for a folder, must fail as it does natively."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("ordinary.c"), "-fopenmp")
with Cluster(nodes=2) as cluster:
    status, out, _ = cluster.call("run", program, "--", "paths")
    verdict((status, out) == (0, "-1 -1 -1 -1\n-1 -1\n"), f"status {status}, and the calls gave {out.split()}")
