#!/usr/bin/env python3
"""As huge-frame.py, but built without stack probes, as plain gcc does on Debian. The frame leaps the gap below the stack, and must not land in rank 0's heap."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent
program = build(HERE / "huge-frame.c", "-fno-stack-clash-protection")
with Cluster(nodes=2) as cluster:
    cluster.call("drain", "node1")  # So that the two ranks are neighbours in one worker.
    runs = [cluster.call("run", "-n", 2, program, "--", 1200) for _ in range(20)]
wrong = sum(status == 0 and out != "0\n" for status, out, _ in runs)
verdict(not wrong, f"{wrong} of {len(runs)} jobs succeeded with rank 0's table changed")
