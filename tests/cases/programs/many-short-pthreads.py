#!/usr/bin/env python3
"""A program starts 5,000 pthreads that end at once, and then many more from several pthreads. None may be refused.
Those that do not end must still meet the limit, and not hang."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent
program = build(HERE / "many-short-pthreads.c")
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call("run", program)
verdict((status, out) == (0, "5000 30000 0 1023\n"), f"status {status}, with {out.strip()!r} and {err.strip()!r}")
