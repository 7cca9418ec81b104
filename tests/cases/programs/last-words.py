#!/usr/bin/env python3
"""Rank 1 prints and flushes 2,000 lines and then sends a message to rank 0, which exits with status 3. No machine fails.
Those lines were written before the failure, and are what would explain it, so they must be shown."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent
program = build(HERE / "last-words.c")
with Cluster(nodes=2) as cluster:
    for attempt in range(10):
        status, out, _ = cluster.call("run", "-n", 2, program)
        if status != 3:
            cannot_tell(f"the job ended with {status}")
        if len(out.splitlines()) != 2000:
            verdict(False, f"only {len(out.splitlines())} of 2000 lines were shown")
verdict(True, "every line was shown, ten times")
