#!/usr/bin/env python3
"""Rank 1 declares an array of 1.2 GiB on its stack and uses the first MiB. It must end with a stack overflow, and not write into rank 0's heap."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent
program = build(HERE / "huge-frame.c")
with Cluster(nodes=2) as cluster:
    cluster.call("drain", "node1")  # So that the two ranks are neighbours in one worker.
    status, out, err = cluster.call("run", "-n", 2, program, "--", 1200)
verdict(status == 139 and "stack overflow" in err, f"status {status}, with {out.strip()!r} and {err.strip()!r}")
