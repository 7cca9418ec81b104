#!/usr/bin/env python3
"""Rank 0 collects 200 MiB from each of 23 ranks in turn, a MiB at a time, by plain MPI_Send and MPI_Recv; each rank needs 2 MiB.
Later ranks must wait their turn, and not fill the room for mail: under a quota of 128 MiB, with no quota on nodes of 256 MiB,
and when each MiB goes in short messages.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(pathlib.Path(__file__).with_name("collect.c"))
JOB = ["-n", 24, program, "--", 200, 3]
with Cluster(nodes=2, memory="256MiB") as small, Cluster(nodes=2, memory="4GiB") as large:
    for tenant in ("limited", "short"):
        large.call("tenant", "add", tenant, "--max-memory", "128MiB")
    jobs = {"on nodes of 256 MiB": (small, small.detach(*JOB)),
            "under a quota of 128 MiB": (large, large.detach("--tenant", "limited", *JOB)),
            "in messages of 32 KiB": (large, large.detach("--tenant", "short", *JOB, 32))}
    patience, stuck = int(os.environ.get("PATIENCE", 75)), []
    deadline = time.time() + patience
    for name, (cluster, job) in jobs.items():
        status, _, err = cluster.call("wait", job, limit=max(2, deadline - time.time()))
        collected = cluster.call("logs", job)[1].count("\n")
        print(f"{name}: status {status}, {collected} of 4600 MiB collected {err}")
        if status != 0 or collected != 4600:
            stuck.append(name)
    verdict(not stuck, f"after {patience} s the job has not finished {' and '.join(stuck)}" if stuck else "every job finished")
