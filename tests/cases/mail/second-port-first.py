#!/usr/bin/env python3
# Expected to fail.
"""Rank 0 sends 16 MiB on one port and then a word on another, and rank 1 receives that word first. The job should end.
Instead it waits for ever, since a cycle of waits that passes through a receive is not found.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("second-port-first.c"))
with Cluster(nodes=2) as cluster:
    status, _, err = cluster.call("run", "-n", 2, program, limit=20)
    verdict(status == 0, f"{'it still ran after 20 s' if status is None else 'status ' + str(status)} {err.strip()}")
