#!/usr/bin/env python3
"""An OpenMP loop has iterations that wait for earlier ones, with `ordered depend`. It must give its native answer,
although libgomp waits for them by spinning."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("ordinary.c"), "-fopenmp")
with Cluster(nodes=2) as cluster:
    status, out, _ = cluster.call("run", program, "--", "wavefront", limit=30)
    verdict((status, out) == (0, "1999000\n"), "it hung" if status is None else f"status {status}, with the output {out!r}")
