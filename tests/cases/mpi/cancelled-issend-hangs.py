#!/usr/bin/env python3
"""After MPI_Cancel the standard guarantees that MPI_Wait returns. An MPI_Issend that nobody receives must be cancelled, even while
its receiver waits for another rank.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(pathlib.Path(__file__).with_name("waiting.c"), "-DSYNCHRONOUS")
with Cluster(nodes=2) as cluster:
    for ranks in (2, 3):
        status, out, err = cluster.call("run", "-n", ranks, program, "--", "cancel", limit=30)
        if (status, out) != (0, "cancelled: 1\n"):
            verdict(False, "MPI_Wait has not returned after 30 s" if status is None else (out + err).strip())
    verdict(True, "the send was cancelled")
