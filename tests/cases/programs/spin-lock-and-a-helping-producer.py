#!/usr/bin/env python3
"""A pthread posts a semaphore under a spin lock, and has once taken a post back itself. The one that it wakes then counts as starved,
and is given the turn while the lock is held. The program must finish, as it does on Linux."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("spin-lock-and-a-helping-producer.c"))
with Cluster(nodes=2) as cluster:
    status, out, err = cluster.call("run", program, limit=20)
verdict((status, out) == (0, "4950\n"), f"status {status} (None is a hang), with {out!r} and {err!r}")
