#!/usr/bin/env python3
"""A thread stores through shared and private views of one file, and prints what `mincore` and `getrusage` say, while it is moved and its nodes crash.
No replay may stray, and the views' sums must be the native ones."""
import time
from pathlib import Path

from as_job import natively
from rig import Cluster, build, cannot_tell, verdict

program, blows = build(Path(__file__).with_name("corners.c")), 0
words = ["mixed-views", 40000]
with Cluster(nodes=3, cpus=1) as cluster:
    job = cluster.detach("--checkpoint-every", "1s", program, "--", *words, "measured")
    while blows < 6 and (time.sleep(1.5) or cluster.call("wait", job, limit=0.5)[0] is None):
        for node in [thread["node"] for thread in cluster.listing("threads", job) if thread["node"] in cluster.running]:
            if (blows := blows + 1) % 2:
                cluster.call("drain", node), cluster.call("undrain", node)
            else:
                cluster.kill(node), cluster.start(node)
    status, _, err = cluster.call("wait", job, limit=300)
    out = cluster.call("logs", job)[1]
if blows < 2 and status == 0:
    cannot_tell("it ended too soon")
sums = [line for line in out.splitlines() if not line.startswith("measured")]
verdict((status, sums) == (0, natively([program, *words])[1].splitlines()), f"status {status} after {blows} moves and crashes, with {len(sums)} sums. {err[-300:]}")
