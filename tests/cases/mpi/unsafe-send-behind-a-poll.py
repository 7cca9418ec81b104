#!/usr/bin/env python3
# Expected to fail.
"""A program counts on a long send being buffered, which is wrong by the standard, while its receiver waits for a third rank that polls.
It ran while every send was eager. Now it hangs, since the receiver does not hear the sender, and the job never stands still."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_suffix(".c"))
with Cluster(nodes=2) as cluster:
    status, _, _ = cluster.call("run", "-n", 3, program, limit=30)
verdict(status == 0, f"status {status} (None is a hang)")
