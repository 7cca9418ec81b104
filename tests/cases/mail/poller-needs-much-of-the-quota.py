#!/usr/bin/env python3
# Expected to fail.
"""Rank 0 sends 16 MiB on one port and then a word on another, for which rank 1 polls first. That mail fits in the quota of 40 MiB, so the job should end.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("second-port-first.c"))
with Cluster(nodes=2) as cluster:
    cluster.call("tenant", "set", "default", "--max-memory", "40MiB")
    job = cluster.detach("-n", 2, program, "--", "by", "polling")
    status = cluster.call("wait", job, limit=20)[0]
    verdict(status == 0, f"status {status}; the job waits for {cluster.listing('jobs')[-1]['waiting']}")
