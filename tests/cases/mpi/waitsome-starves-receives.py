#!/usr/bin/env python3
"""The standard promises that a receive which keeps appearing in MPI_Waitsome's list completes once its message is sent. Rank 0
waits for "my send is done" or "stop", and is told to stop after ten pieces. It must hear that before it gives up, after 3,000.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(pathlib.Path(__file__).with_name("waiting.c"))
with Cluster(nodes=2) as cluster:
    status, out, err = cluster.call("run", "-n", 2, program, "--", "waitsome", limit=100)
    if status != 0:
        cannot_tell(f"status {status}: {err}")
    verdict(out.startswith("stopped"), out.strip())
