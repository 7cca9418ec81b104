#!/usr/bin/env python3
"""A helper pthread sleeps 10 ms at a time, with select or poll, until the main thread sets a flag 50 ms later.
Each sleep must end its turn, or the main thread would never run again."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent
program = build(HERE / "threads.c")
with Cluster(nodes=2) as cluster:
    if cluster.call("run", program, "--", "usleep")[:2] != (0, "done\n"):
        cannot_tell("the control, with usleep, did not work")
    hung = [call for call in ("select", "poll") if cluster.call("run", program, "--", call, limit=15)[:2] != (0, "done\n")]
verdict(not hung, f"the job hangs when its helper sleeps with {hung}" if hung else "both jobs ended")
