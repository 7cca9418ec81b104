#!/usr/bin/env python3
# Expected to fail.
"""After MPI_Cancel the standard guarantees that MPI_Wait returns, whatever other ranks do. For an MPI_Issend that nobody receives
the cancel is accepted and ignored, and the wait hangs for ever. It should return, or MPI_Cancel should fail with a clear error.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(pathlib.Path(__file__).with_name("waiting.c"), "-DSYNCHRONOUS")
with Cluster(nodes=2) as cluster:
    status, out, err = cluster.call("run", "-n", 2, program, "--", "cancel", limit=30)
    verdict(status is not None, "MPI_Wait has not returned after 30 s" if status is None else (out + err).strip())
