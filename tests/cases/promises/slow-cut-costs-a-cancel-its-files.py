#!/usr/bin/env python3
"""An MPI job with default settings is cancelled once. Rank 0 has a file, and rank 1's part of the cut takes over 10 s. Rank 0's node dies while the file is on
its way. `fetch` must succeed with the whole file, since the job has printed that it is written.

An argument gives rank 1 another number of MiB. With 1 the cut is quick.
"""
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import SCRATCH, Cluster, build, cannot_tell, until, verdict

program = build(Path(__file__).with_name("uneven-ranks.c"))
cluster = Cluster(nodes=4)
for name in cluster.nodes:
    cluster.commands[name] += ["--link", "50Mbit"]
with cluster, ThreadPoolExecutor() as pool:
    job = cluster.detach("-n", 2, program, "--", sys.argv[1] if sys.argv[1:] else 150)
    until(lambda: "written" in cluster.call("logs", job)[1], 60) or cannot_tell("the job did not start")
    node = next(it["node"] for it in cluster.listing("threads", job) if it["rank"] == 0)
    began, cancel = time.time(), pool.submit(cluster.call, "cancel", job, limit=200)
    while not cancel.done() and "yet to deliver" not in cluster.call("jobs")[1]:
        pass
    cluster.kill(node)
    print(f"the delivery began after {time.time() - began:.0f} s")
    cluster.call("wait", job, limit=200)
    status, _, err = cluster.call("fetch", job)
    size = (SCRATCH / "result").read_bytes().count(1) if (SCRATCH / "result").exists() else 0
    verdict((status, size) == (0, 16 << 20), f"fetch had status {status}, and got {size} right bytes. {err.strip()}")
