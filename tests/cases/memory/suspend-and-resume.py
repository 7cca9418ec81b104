#!/usr/bin/env python3
"""With either kind of recovery, a suspended job must free its nodes, keep its quota, outlast a restart of everything, and go on to the right
answer. One that is cancelled while suspended must deliver its files, as new as its output."""
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import SCRATCH, Cluster, until, verdict
from ring_jobs import RING, demand, demand_right_end, info, start

with Cluster(nodes=3) as cluster:
    def must(*words):
        status, _, err = cluster.call(*words)
        demand(status == 0, f"{words[0]} had status {status}: {err.strip()}")

    must("tenant", "set", "default", "--max-memory", "200MiB")
    for recovery in "thread", "job":
        job = start(cluster, 4, 30, 600, 10, options=("--recovery", recovery, "--checkpoint-every", "never"))
        for _ in range(5):
            must("suspend", job)
            must("resume", job)
            time.sleep(0.3)
        must("suspend", job)
        demand(until(lambda: not any(it["threads"] or it["memory_bytes"] for it in cluster.listing("nodes")), 10), "the nodes are not empty")
        members = list(cluster.running)
        cluster.kill(*members)
        cluster.start(*members)
        demand(until(lambda job=job: info(cluster, job).get("state") == "suspended", 30), "after a restart the job is not suspended")
        status, _, err = cluster.call("run", RING, "--", 100, 1, 0)
        demand(status == 3 and "--max-memory" in err, f"the suspended job's quota was given out again: {status} {err}")
        must("resume", job)
        demand_right_end(cluster, job, 4, 600)
        demand(cluster.call("suspend", job)[0] == 125, "a job that has ended was suspended")

        for files in (), ("--env", "FILES=1"):
            job = start(cluster, 4, 30, 10**6, 10, options=("--recovery", recovery, *files))
            must("suspend", job)
            must("cancel", job)
            ended = info(cluster, job)
            demand(ended["state"] == "cancelled" and not ended["cut_short_threads"] + ended["undelivered_threads"], f"it ended so: {ended}")
        must("fetch", job, "--output-dir", recovery)
        printed = [line.split()[1] for line in cluster.call("logs", job)[1].splitlines() if line.startswith("0 ")]
        demand((SCRATCH / recovery / "rank-0").read_text().split()[:len(printed)] == printed, "a file is older than the output")
verdict(True, "nothing was lost")
