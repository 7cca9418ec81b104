#!/usr/bin/env python3
"""Flow control must not stop the usual programs that count on MPI_Send being buffered: ranks that all send before they receive,
tags that are received out of order, and many tiny messages that are received only after a barrier.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(pathlib.Path(__file__).with_name("unsafe.c"))
with Cluster(nodes=2, cpus=1) as cluster:
    for how in ("ring", "ring-of-short", "itself", "tags-reversed", "barrier-between"):
        for ranks in (2, 7):
            status, _, err = cluster.call("run", "-n", ranks, program, "--", how)
            if status != 0:
                verdict(False, f"`{how}` on {ranks} ranks gave status {status} (None is a hang) {err}")
    verdict(True, "every program finished")
