#!/usr/bin/env python3
"""A job's mail comes to 112 MiB at most, under a quota of 128 MiB. It fits only if one worker gives back the room that it no longer uses.
The job must succeed, and not be failed for standing still.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_suffix(".c"))
with Cluster(nodes=2) as cluster:
    cluster.call("tenant", "add", "small", "--max-memory", "128MiB")
    status, _, err = cluster.call("run", "--tenant", "small", "-n", 2, program, limit=120)
    verdict(status == 0, f"status {status}. {err.strip()}")
