#!/usr/bin/env python3
"""A dead node's threads run again from their checkpoints, and a bad disk may cost a job time but never stops it.

Each sync of one node takes 4 s. That disk works, and a running thread takes its checkpoints on it. The thread's own node then crashes, and comes
back. The thread must be restored while the other disk is still slow.

A restore must seal the holder that has not restarted, and `consult` in node/src/replicas/restore/fetch.rs always waited 3 s for its answer. Each try had
the holder sync the same seal anew, so each one was late. CONTROL=1 leaves the disk alone.
"""
from pathlib import Path

from listings import job_row, rows
from rig import Cluster, build, cannot_tell, missed, until, verdict
from stalled_syncs import may_stall, stalled

program = build(Path(__file__).with_name("counts-and-saves.c"))
cluster = may_stall(Cluster(nodes=2, memory="600MiB"))
# The thread does not fit there, as on a node that is full. A node waits for its own disk without limit.
cluster.commands["node1"][-1] = "200MiB"
with cluster:
    job = cluster.detach("--reserve", "250MiB", program)
    until(lambda: cluster.call("logs", job)[1], 120) or cannot_tell("the job did not start")
    before = rows(cluster, "threads", job)[0]
    if (before["node"], sorted(before["holders"])) != ("node0", cluster.nodes):
        missed(f"the thread is not where it should be: {before}")
    with stalled("node1", each_s=4):
        cluster.kill("node0")
        cluster.start("node0")
        until(lambda: any(it["node"] and it["epoch"] > before["epoch"] for it in cluster.listing("threads", job)), 120) or missed("the thread got no new owner")
        is_restored = until(lambda: any(it["state"] == "running" for it in cluster.listing("threads", job)), 120)
        why = job_row(cluster, job)["waiting"]
    until(lambda: any(it["state"] == "running" for it in cluster.listing("threads", job)), 120) or missed("the thread is not restored from a quick disk either")
    verdict(is_restored, "the thread was restored" if is_restored else f"after 120 s, which is 30 syncs, `jobs` still said: {why}")
