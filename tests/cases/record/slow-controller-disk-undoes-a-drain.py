#!/usr/bin/env python3
"""A node drains itself on SIGTERM, and a drain restarts no thread, though each sync of the controller takes 0.8 s.

Cause: the node took the leader for gone once a `Drain` had had no answer for 1 s, and called off each move before it could be recorded.
"""

from pathlib import Path

from listings import rows
from rig import Cluster, build, cannot_tell, missed, until, verdict
from stalled_syncs import may_stall, stalled

program = build(Path(__file__).with_name("counts-and-saves.c"))
cluster = may_stall(Cluster(nodes=3))
for node in cluster.nodes:
    cluster.commands[node] += ["--drain-timeout", "100s"]
with cluster:
    job = cluster.detach(program)
    until(lambda: cluster.call("logs", job)[1], 120) or cannot_tell("no output")
    before = rows(cluster, "threads", job)[0]
    node = before["node"]
    with stalled("head0", each_s=0.8):
        cluster.running[node].terminate()
        until(lambda: cluster.running[node].poll() is not None, 160) or missed(
            "the node outlived its timeout"
        )
    after = rows(cluster, "threads", job)[0]
    why = cluster.log(node).rpartition("this node is stopping: ")[2].partition("\n")[0]
    verdict(
        after["moves"] > before["moves"],
        f"{node} stopped because {why}; its thread made {after['moves'] - before['moves']} moves "
        f"in {after['epoch'] - before['epoch']} epochs",
    )
