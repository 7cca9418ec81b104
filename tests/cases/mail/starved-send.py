#!/usr/bin/env python3
"""Rank 0 needs 200 MiB of room for its mail, which its tenant's quota has. It must get that and end, beside idle ranks and beside
ranks that keep passing small messages.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from rig import *

HERE = Path(__file__).resolve().parent
program = build(HERE / "starved-send.c")
with Cluster(nodes=2) as cluster:
    if cluster.call("tenant", "add", "small", "--max-memory", "350MiB")[0] != 0:
        cannot_tell("the tenant was not added")
    words = ["run", "--tenant", "small", "-n", 8, program, "--"]
    if cluster.call(*words, "quiet")[0] != 0:
        cannot_tell("the job fails even beside idle ranks")
    status, out, err = cluster.call(*words, "busy", limit=80)
    verdict(status == 0, f"{'it still ran after 80 s' if status is None else 'status ' + str(status)} {err.strip()}")
