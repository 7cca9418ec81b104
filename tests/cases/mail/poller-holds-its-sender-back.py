#!/usr/bin/env python3
"""Rank 0 sends 16 MiB on one port and then a word on another, and rank 1 wants that word first. The job must end, even if rank 1
polls for the word, or would take it from anyone while a third rank keeps running.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("second-port-first.c"))
with Cluster(nodes=2) as cluster:
    jobs = {"polls": cluster.detach("-n", 2, program, "--", "by", "polling"), "waits for anyone": cluster.detach("-n", 3, program, "--", "anyone")}
    deadline = time.time() + 20
    hung = [how for how, job in jobs.items() if cluster.call("wait", job, limit=max(1, deadline - time.time()))[0] != 0]
    verdict(not hung, f"the job did not succeed in 20 s if its receiver {', or if it '.join(hung)}" if hung else "both jobs ended")
