#!/usr/bin/env python3
"""A pthread computes, and between steps reads the clock under a mutex. After 0.1 s the main thread takes that mutex to tell it to stop.
The main thread must get the mutex, although the other's turn would otherwise always end while it holds it."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent
program = build(HERE / "starved-of-a-mutex.c")
subprocess.run([program], check=True, capture_output=True, timeout=10)
with Cluster(nodes=2) as cluster:
    status, out, err = cluster.call("run", program, limit=20)
verdict((status, out) == (0, "done 1\n"), f"status {status} (None is a hang), with {err!r} on standard error")
