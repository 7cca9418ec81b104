#!/usr/bin/env python3
"""When a whole cluster is stopped, its nodes exit once all of them have checkpointed their threads.

One node of three dies, and the other two get SIGTERM before it is listed as down. The one with no thread must not count on the dead node,
or the other would be alone and could save nothing. With CONTROL=1 the signals wait until the death has been noticed."""
import os
from pathlib import Path

from rig import Cluster, build, missed, until, verdict

program = build(Path(__file__).with_name("late-secret.c"))
cluster = Cluster(nodes=3, cpus=1)
for node in cluster.nodes:
    cluster.commands[node] += ["--link", "50Mbit"]


def has_checkpoint(node):
    disk = b"".join(it.read_bytes() for it in (cluster.folder / node / "chains").rglob("*") if it.is_file())
    return all(b"secret-number-%d" % nth in disk for nth in range(3))


with cluster:
    job = cluster.detach("--checkpoint-every", "never", program, "--", 80)
    until(lambda: cluster.call("logs", job)[1].count("\n") > 5, 60) or missed("the job did not start")
    thread = cluster.listing("threads", job)[0]
    other_holder = next(node for node in thread["holders"] if node != thread["node"])
    not any(map(has_checkpoint, cluster.nodes)) or missed("a checkpoint came by itself")

    cluster.kill(other_holder)
    if os.environ.get("CONTROL"):
        until(lambda: any(it["state"] == "down" for it in cluster.listing("nodes")), 60) or missed("the death went unnoticed")
    stopping = [node for node in cluster.nodes if node in cluster.running]
    for node in stopping:
        cluster.running[node].terminate()
    until(lambda: all(cluster.running[node].poll() is not None for node in stopping), 120) or missed("a node lingered")
    reasons = [cluster.log(node).rpartition("this node is stopping: ")[2].partition("\n")[0] for node in stopping]
    copies = sum(map(has_checkpoint, cluster.nodes))
    verdict(copies >= 2, f"the nodes stopped because {reasons}, and left {copies} copies of a checkpoint")
