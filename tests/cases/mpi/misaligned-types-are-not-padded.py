#!/usr/bin/env python3
"""The standard rounds every datatype's extent up to its alignment, unless the program has set its bounds. The answers here are Open MPI's."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

EXPECTED = ["hvector 0 12", "backwards -18 32", "bytes 0 6", "hindexed 1 32", "contiguous 0 36", "vector 0 36", "resized 0 11", "packed 0 5 12 17"]

program = build(pathlib.Path(__file__).with_name("extents.c"))
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call("run", program)
    verdict((status, out.splitlines()) == (0, EXPECTED), f"it printed {out.splitlines()}, and ended with status {status}. {err.strip()}")
