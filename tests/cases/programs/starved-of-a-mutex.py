#!/usr/bin/env python3
# Expected to fail.
"""A pthread computes, and between steps reads the clock under a mutex. After 0.1 s the main thread takes that mutex to tell it to stop.
Natively the program ends then. Here the worker's turn always ends at a clock reading, while it holds the mutex, and never when it unlocks,
so the main thread never gets the mutex and the job runs for ever without a word."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent
program = build(HERE / "starved-of-a-mutex.c")
subprocess.run([program], check=True, capture_output=True, timeout=10)
with Cluster(nodes=2) as cluster:
    status, out, err = cluster.call("run", program, limit=20)
verdict(status is not None, f"status {status}" if status is not None else f"still running after 20 s, with {err!r} on standard error")
