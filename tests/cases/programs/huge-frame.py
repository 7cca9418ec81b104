#!/usr/bin/env python3
# Expected to fail.
"""Rank 1 declares an array of 1.2 GiB on its stack and uses the first MiB. PROGRAMS.md says that a stack overflow ends the thread with a reason.
The frame leaps the gap below the stack instead, and lands in rank 0's heap. The job exits 0, and rank 0's data has been overwritten."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent
program = build(HERE / "huge-frame.c")
with Cluster(nodes=2) as cluster:
    cluster.call("drain", "node1")  # So that the two ranks are neighbours in one worker.
    status, out, err = cluster.call("run", "-n", 2, program, "--", 1200)
if status is None:
    cannot_tell("the job did not end")
if status != 0:
    verdict(True, f"it failed: {err.strip().splitlines()[-1]}")
verdict(out == "0\n", f"status 0, and {out.strip()} bytes of rank 0's table of zeros had changed")
