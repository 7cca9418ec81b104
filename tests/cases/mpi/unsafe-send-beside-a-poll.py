#!/usr/bin/env python3
"""A program counts on a send of 256 KiB being buffered, which is wrong by the standard, while its receiver polls for a later message. It must finish."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("unsafe-send-beside-a-poll.c"))
with Cluster(nodes=2) as cluster:
    status, out, _ = cluster.call("run", "-n", 2, program, limit=45)
verdict((status, out) == (0, "done\n"), f"status {status} (None is a hang), with {out!r}")
