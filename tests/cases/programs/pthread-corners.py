#!/usr/bin/env python3
"""Cancellation, signals that are waited for, and mutexes with priority inheritance must do as they do on Linux."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

ON_LINUX = """cancelled: -1 1
cancelled: -1 2
raised: 1 0
taken: 10
none: -1 11
both: 25
kept: 4
late: 110
abandoned: 130
unlocked: 0
abandoned: 130
unlocked: 0
the first: -1
"""
program = build(Path(__file__).with_name("pthread-corners.c"))
with Cluster(nodes=2) as cluster:
    status, out, err = cluster.call("run", program)
    suspended = cluster.call("run", program, "--", "suspend", limit=30)[0]
verdict((status, out, suspended) == (0, ON_LINUX, 138), f"status {status}, with {out!r} and {err!r}; {suspended} after sigsuspend")
