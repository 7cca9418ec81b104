#!/usr/bin/env python3
# Expected to fail.
"""Four ranks print what is wrong and then tell rank 0, which exits with status 3 once it has heard from all.
All 200 lines were written before the failure, so all should be in the job's log. Many are missing, and nothing says so."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("work.c"))
with Cluster(nodes=3) as cluster:
    counts = []
    for _ in range(10):
        job = cluster.detach("-n", 5, program, "--", "complain")
        if (status := cluster.call("wait", job)[0]) != 3:
            cannot_tell(f"the job ended with {status}")
        time.sleep(0.5)
        counts.append(cluster.call("logs", job)[2].count("complaint"))
    verdict(set(counts) == {200}, f"of 200 lines, the logs of ten jobs have {counts}")
