#!/usr/bin/env python3
"""A pthread posts a semaphore while it holds a spin lock, which the pthread that it wakes takes next.
The first must keep its turn until it has unlocked, or the second would spin for ever."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("wake-under-a-spin-lock.c"))
with Cluster(nodes=2) as cluster:
    status, out, err = cluster.call("run", program)
verdict((status, out) == (0, "404550\n"), f"status {status} (None is a hang), with {out!r} and {err!r}")
