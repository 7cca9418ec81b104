#!/usr/bin/env python3
"""When a whole cluster is stopped, its nodes exit once all of them have checkpointed their threads.

One node of four dies, and the other three get SIGTERM at once, before it is listed as down. The two with no thread must not count on each other.
Their rosters may not show each other's drains yet. That is a race, so there are four tries."""
import shutil
from pathlib import Path

from rig import Cluster, build, missed, until, verdict

program = build(Path(__file__).with_name("late-secret.c"))


def count_copies(cluster):
    disks = (b"".join(it.read_bytes() for it in (cluster.folder / node / "chains").rglob("*") if it.is_file()) for node in cluster.nodes)
    return sum(all(b"secret-number-%d" % nth in disk for nth in range(3)) for disk in disks)


def stop_after_a_death():
    cluster = Cluster(nodes=4, cpus=1)
    for node in cluster.nodes:
        cluster.commands[node] += ["--link", "50Mbit"]
    with cluster:
        job = cluster.detach("--checkpoint-every", "never", program, "--", 80)
        until(lambda: cluster.call("logs", job)[1].count("\n") > 5, 60) or missed("the job did not start")
        thread = cluster.listing("threads", job)[0]
        count_copies(cluster) == 0 or missed("a checkpoint came by itself")
        cluster.kill(next(node for node in thread["holders"] if node != thread["node"]))
        stopping = sorted((node for node in cluster.nodes if node in cluster.running), key=lambda node: node == thread["node"])
        for node in stopping:
            cluster.running[node].terminate()
        until(lambda: all(cluster.running[node].poll() is not None for node in stopping), 120) or missed("a node lingered")
        reasons = [cluster.log(node).rpartition("this node is stopping: ")[2].partition("\n")[0] for node in stopping]
        copies = count_copies(cluster)
        copies >= 2 or verdict(False, f"the nodes stopped because {reasons}, and left {copies} copies of a checkpoint")
    shutil.rmtree(cluster.folder)


for _ in range(4):
    stop_after_a_death()
verdict(True, "each stop left two copies of a checkpoint")
