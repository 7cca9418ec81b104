#!/usr/bin/env python3
"""A dead node's threads run again from their checkpoints, and a bad disk may cost a job time but never stops it.

Each sync of the controller takes 1.5 s. That disk works, and a job that prints goes on. A node then crashes, and comes back. It must
learn that it has joined while the disk is still slow.

`join` in node/src/control/lease.rs gave each request up after 2 s. The reply to each retry waited for the leader's newest batch to be synced, which was
never done in that time while others wrote. So the node was shown as up, and its thread stood still. CONTROL=1 leaves the disk alone.
"""
from pathlib import Path

from listings import rows
from rig import Cluster, build, cannot_tell, missed, until, verdict
from stalled_syncs import may_stall, stalled

program = build(Path(__file__).with_name("counts-and-saves.c"))
cluster = may_stall(Cluster(nodes=3, memory="200MiB"))
# Only this node has room for the first job, as when the others are full.
cluster.commands["node0"][-1] = "600MiB"
lines = lambda job: cluster.call("logs", job)[1].count("\n")
with cluster:
    large = cluster.detach("--reserve", "250MiB", program)
    until(lambda: lines(large), 120) or cannot_tell("the first job did not start")
    other = cluster.detach("-n", 3, "--reserve", "20MiB", program)
    until(lambda: lines(other), 120) or cannot_tell("the second job did not start")
    cluster.call("move", other, "--to", "node1")[0] == 0 or missed("the second job did not move")
    before = rows(cluster, "threads", large)[0]
    is_back = lambda: any(it["state"] == "running" and it["epoch"] > before["epoch"] for it in cluster.listing("threads", large))
    with stalled("head0", each_s=1.5):
        cluster.kill("node0")
        cluster.start("node0")
        printed = lines(other)
        has_joined = until(lambda: cluster.log("node0").count("joined as") > 1, 120)
        until(lambda: lines(other) > printed, 120) or missed("the other job stood still too")
        state, has_joined = rows(cluster, "nodes")[0]["state"], has_joined or is_back()
    until(is_back, 120) or missed("the thread is not restored with a quick disk either")
    verdict(has_joined, "the node joined" if has_joined else f"another job went on, but after 120 s the node, shown {state}, had not joined, nor was its thread restored")
