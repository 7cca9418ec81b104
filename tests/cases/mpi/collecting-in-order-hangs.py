#!/usr/bin/env python3
# Expected to fail.
"""Rank 0 collects 200 MiB from each of 23 ranks in turn, a MiB at a time, by plain MPI_Send and MPI_Recv; each rank needs 2 MiB.
Later ranks should wait their turn. Instead they fill the room for mail, the rank whose turn it is can then send next to nothing, and
the job stands still without a word: both under a quota of 128 MiB, and with no quota on nodes of 256 MiB.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(pathlib.Path(__file__).with_name("collect.c"))
JOB = ["-n", 24, program, "--", 200, 3]
with Cluster(nodes=2, memory="256MiB") as small, Cluster(nodes=2, memory="4GiB") as large:
    began = time.time()
    status, _, err = large.call("run", "-n", 24, program, "--", 50, 3, limit=100)
    if status != 0:
        cannot_tell(f"it fails with memory to spare too: {status} {err}")
    print(f"with memory to spare, a quarter of it takes {time.time() - began:.0f} s")

    large.call("tenant", "add", "limited", "--max-memory", "128MiB")
    jobs = {"on nodes of 256 MiB": (small, small.detach(*JOB)),
            "under a quota of 128 MiB": (large, large.detach("--tenant", "limited", *JOB))}
    patience, stuck = int(os.environ.get("PATIENCE", 75)), []
    deadline = time.time() + patience
    for name, (cluster, job) in jobs.items():
        status, _, err = cluster.call("wait", job, limit=max(2, deadline - time.time()))
        collected = cluster.call("logs", job)[1].count("\n")
        print(f"{name}: status {status}, {collected} of 4600 MiB collected {err}")
        if status is None and collected < 1000:
            stuck.append(name)
    verdict(not stuck, f"after {patience} s the job stands still, with no error, {' and '.join(stuck)}" if stuck else "both jobs got on, or ended")
