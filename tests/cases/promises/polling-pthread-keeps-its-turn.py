#!/usr/bin/env python3
"""One pthread calls `access` until another has made a file. The job must end, as the program does natively."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("ordinary.c"), "-fopenmp")
with Cluster(nodes=2) as cluster:
    status, out, _ = cluster.call("run", program, "--", "poll", limit=30)
    verdict((status, out) == (0, "ready\n"), "it hung" if status is None else f"status {status}, with the output {out!r}")
