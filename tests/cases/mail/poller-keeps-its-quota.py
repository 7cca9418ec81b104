#!/usr/bin/env python3
"""A receiver polls for a long time before it reads, and then allocates 28 MiB of a quota of 40. Its sender could have waited, so it must not have taken that memory.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_suffix(".c"))
with Cluster(nodes=2, cpus=1) as cluster:
    cluster.call("tenant", "set", "default", "--max-memory", "40MiB")
    status, _, err = cluster.call("run", "-n", 2, program, limit=150)
    verdict(status == 0, f"status {status} (3 is a refused allocation). {err.strip()}")
