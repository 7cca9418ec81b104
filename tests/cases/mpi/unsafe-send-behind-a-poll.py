#!/usr/bin/env python3
"""A program counts on a long send being buffered, which is wrong by the standard, while its receiver waits for a third rank that polls.
It must end, although the receiver does not listen to the sender, and the job never stands still. So must one whose receiver waits
for anyone, or for the poller by way of other ranks."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_suffix(".c"))
with Cluster(nodes=2) as cluster:
    runs = (3, "named"), (3, "anyone"), (6, "named")
    statuses = [cluster.call("run", "-n", ranks, program, "--", source, limit=10 * ranks)[0] for ranks, source in runs]
verdict(statuses == [0, 0, 0], f"statuses {statuses} (None is a hang)")
