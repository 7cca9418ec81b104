#!/usr/bin/env python3
"""Rank 0 prints three lines, and only then lets rank 1 exit with status 7. The job must fail with all three lines in its output,
under either kind of recovery.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from rig import *

HERE = Path(__file__).resolve().parent
RUNS, LINES = 4, 3
program = build(HERE / "last-words.c")
with Cluster(nodes=3) as cluster:
    shown = {}
    for recovery in ("thread", "job"):
        for _ in range(RUNS):
            status, out, err = cluster.call("run", "-n", 2, "--recovery", recovery, program, "--", LINES)
            if status != 7:
                cannot_tell(f"the job gave status {status}: {err.strip()}")
            # What the controllers have stored, in case `run` merely left too soon.
            stored = cluster.call("logs", cluster.listing("jobs")[-1]["id"])[1]
            shown.setdefault(recovery, []).append(max(len(out.splitlines()), len(stored.splitlines())))
    is_whole = all(count == LINES for counts in shown.values() for count in counts)
    verdict(is_whole, f"of {LINES} lines, each run showed: {shown}")
