#!/usr/bin/env python3
"""Rank 0 sends 16 MiB on one port and then a word on another, and rank 1 receives that word first. The job must end: also while
a third rank keeps running, and also if rank 1 would take that word from anyone.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("second-port-first.c"))
with Cluster(nodes=2) as cluster:
    for words in [2, program], [3, program], [2, program, "--", "anyone"]:
        status, _, err = cluster.call("run", "-n", *words, limit=20)
        if status != 0:
            verdict(False, f"-n {words}: {'it still ran after 20 s' if status is None else 'status ' + str(status)} {err.strip()}")
    verdict(True, "every job ended")
