#!/usr/bin/env python3
"""`--time` must not count the time for which a job stands still because nodes are away.

A job of three ranks needs about 6 s, and has `--time 20s`. Rank 0's node and its checkpoint's other holder lose power for 30 s and return.
Meanwhile another rank, on a third node, only waits for rank 0's message. QUEUE.md says that time on a silent node does not count, so the job
should succeed. It ends with 124 and "raise --time". CONTROL=1 takes all three nodes away for as long, and the job succeeds."""
import time

from queue_common import CONTROL, STEPS, info
from rig import Cluster, cannot_tell, until, verdict

with Cluster(nodes=3, cpus=1) as cluster:
    job = cluster.detach("-n", 3, "--time", "20s", "--recovery", "thread", STEPS, "--", "checkpoint", 1, "say", 0, "sleep-ms", 5000, "ring", 5, "say", 1)
    until(lambda: len(cluster.call("logs", job)[1].splitlines()) >= 3, 20)
    threads = cluster.listing("threads", job)
    away = cluster.nodes if CONTROL else {threads[0]["node"], *threads[0]["holders"]}
    if not CONTROL and all(it["node"] in away for it in threads):
        cannot_tell(f"no rank is on a third node: {threads}")
    cluster.kill(*away)
    time.sleep(30)
    cluster.start(*away)
    status, _, err = cluster.call("wait", job, limit=90)
    found = info(cluster, job)
verdict(status == 0, f"status {status} after {found['running_s']:.1f} s of running and {found['cpu_seconds']:.2f} s of CPU: {err.strip()}")
