#!/usr/bin/env python3
# Expected to fail.
"""A helper pthread sleeps 10 ms at a time, with select or poll, until the main thread sets a flag 50 ms later.
PROGRAMS.md promises "every kind of sleep", and that a turn ends when an OS thread sleeps. These sleeps keep the turn,
so the main thread never runs again and the job hangs without a word. The same program with usleep ends at once."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent
program = build(HERE / "threads.c")
with Cluster(nodes=2) as cluster:
    if cluster.call("run", program, "--", "usleep")[:2] != (0, "done\n"):
        cannot_tell("the control, with usleep, did not work")
    hung = [call for call in ("select", "poll") if cluster.call("run", program, "--", call, limit=15)[0] is None]
verdict(not hung, f"the job hangs when its helper sleeps with {hung}" if hung else "both jobs ended")
