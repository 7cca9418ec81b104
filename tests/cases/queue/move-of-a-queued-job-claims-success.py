#!/usr/bin/env python3
"""`move` must not report success for a job that has yet to start, unless its threads then start there (M2).

A job of three ranks waits for another. `move --to node0` exits with 0 at once and says nothing, and the ranks later start on all three nodes. It should wait, or be refused, as it is for a queued
task. CONTROL=1 moves the job once it has started."""
# Expected to fail.
from queue_common import CONTROL, STEPS
from rig import Cluster, until, verdict

with Cluster(nodes=3, cpus=1) as cluster:
    first = cluster.detach(STEPS, "--", "sleep-ms", 5000)
    job = cluster.detach("--after", first, "-n", 3, STEPS, "--", "say", 0, "sleep-ms", 600_000)

    def has_started():
        return len(cluster.call("logs", job)[1].splitlines()) == 3

    until(has_started, 30 if CONTROL else 0)
    status = cluster.call("move", job, "--to", "node0")[0]
    until(has_started, 30)
    nodes = [it["node"] for it in cluster.listing("threads", job)]
verdict(status == 125 or status == 0 and nodes == ["node0"] * 3, f"move gave {status}, and the ranks are on {nodes}")
