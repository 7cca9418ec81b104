#!/usr/bin/env python3
"""Ranks that each send one another more than a sender may usually get ahead, and only then receive, must finish. That is tried with
many small messages, and with several large ones.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from rig import *

HERE = Path(__file__).resolve().parent
program = build(HERE / "exchange.c")
with Cluster(nodes=3) as cluster:
    for ranks, count, size in (2, 100_000, 8), (4, 6, 5 << 20):
        status, out, err = cluster.call("run", "-n", ranks, program, "--", count, size, limit=60)
        if (status, out) != (0, "exchanged\n"):
            verdict(False, f"{ranks} ranks with {count} messages of {size} bytes: status {status}. {err.strip()}")
    verdict(True, "every exchange finished")
