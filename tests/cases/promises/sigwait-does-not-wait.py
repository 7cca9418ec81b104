#!/usr/bin/env python3
"""A program takes 100 steps unless a pthread that waits in `sigwait` tells it to stop. No signal comes, so it must take them all."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("ordinary.c"), "-fopenmp")
with Cluster(nodes=2) as cluster:
    status, out, _ = cluster.call("run", program, "--", "sigwait", limit=30)
    verdict((status, out) == (0, "100\n"), "it hung" if status is None else f"status {status}, with the output {out!r}")
