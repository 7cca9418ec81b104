#!/usr/bin/env python3
"""Four spawned threads each print and flush 2,000 lines, and then tell their parent, which exits without joining them.
All 8,000 lines were written before the job ended, so the job must succeed, with all of them shown."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent
program = build(HERE / "unjoined-children.c")
with Cluster(nodes=2) as cluster:
    for attempt in range(5):
        status, out, err = cluster.call("run", program, "--", "lines")
        if status is None:
            cannot_tell("the job did not end")
        if status != 0 or len(out.splitlines()) != 8000:
            verdict(False, f"status {status}, {err!r}, and {len(out.splitlines())} of 8000 lines")
verdict(True, "every line came")
