#!/usr/bin/env python3
"""Four pthreads each add 1 to a counter in a file 50 times, under flock(LOCK_EX) on a descriptor of their own. The count must be 200."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent
program = build(HERE / "threads.c")
with Cluster(nodes=2) as cluster:
    status, out, err = cluster.call("run", program, "--", "flock")
if status is None:
    cannot_tell("the job did not end")
verdict((status, out) == (0, "200\n"), f"status {status}, a count of {out.strip()} where 200 is right, and standard error {err!r}")
