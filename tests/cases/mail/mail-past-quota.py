#!/usr/bin/env python3
"""Twelve ranks each send 2 MiB to every other and then receive, which is within every documented limit on sends. Their tenant's quota is 128 MiB.
The job can never go on, so it must fail with an error that names the quota.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from rig import *

HERE = Path(__file__).resolve().parent
program = build(HERE / "exchange.c")
with Cluster(nodes=3) as cluster:
    words = ["-n", 12, program, "--", 1, 2 << 20]
    if cluster.call("run", *words)[0] != 0:
        cannot_tell("the program fails even with no quota")
    if cluster.call("tenant", "add", "small", "--max-memory", "128MiB")[0] != 0:
        cannot_tell("the tenant was not added")
    status, out, err = cluster.call("run", "--tenant", "small", *words, limit=100)
    job = cluster.listing("jobs")[-1]
    verdict(status == 125 and "--max-memory" in err, f"status {status}; the job is {job['state']}, and waits for {job['waiting']}. {err.strip()}")
