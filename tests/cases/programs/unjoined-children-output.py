#!/usr/bin/env python3
# Expected to fail.
"""Four spawned threads each print and flush 2,000 lines, and then tell their parent, which exits without joining them.
All 8,000 lines were written before the job ended, so all should be shown. The job succeeds with most of them missing."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent
program = build(HERE / "unjoined-children.c")
with Cluster(nodes=2) as cluster:
    for attempt in range(5):
        status, out, err = cluster.call("run", program, "--", "lines")
        if status is None:
            cannot_tell("the job did not end")
        if status == 0 and not err and len(out.splitlines()) != 8000:
            verdict(False, f"status 0 and no warning, but only {len(out.splitlines())} of 8000 lines")
verdict(True, "every line came, or the loss was reported")
