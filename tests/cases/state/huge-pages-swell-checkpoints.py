#!/usr/bin/env python3
"""A thread that writes one page in every 2 MiB gets its huge pages back after each checkpoint, and after a move and a restore.
Its checkpoints and warm moves stay small, and a mapping that it has hardly touched takes hardly any memory."""
import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Cluster, build, cannot_tell, until, verdict
from worker_pages import mib

program = build(Path(__file__).with_name("huge-heap.c"))
with Cluster(nodes=2, cpus=1) as cluster:
    job = cluster.detach(program, "--", "sparse")

    def saves():
        return cluster.call("logs", job)[1].count("saved")

    def sent_mib(counter):
        time.sleep(2)  # Counters come with heartbeats.
        return sum(node["counters"][counter] for node in cluster.listing("nodes")) / (1 << 20)

    def await_huge_pages(after):
        until(lambda: mib(cluster, "AnonHugePages") >= 40, 40) or verdict(False, f"the heap has no huge pages after {after}")

    until(saves, 30) or cannot_tell("the job took no checkpoint")
    here = cluster.listing("threads", job)[0]["node"]
    there = next(node for node in cluster.nodes if node != here)
    cluster.call("move", job, "--to", here)  # Keeps the planner's hands off.
    first, first_saves = sent_mib("bytes_replicated"), saves()
    for more in (1, 2):
        await_huge_pages("a checkpoint")
        until(lambda more=more: saves() >= first_saves + more, 60) or cannot_tell("the job stopped")
    saved, held = (sent_mib("bytes_replicated") - first) / (saves() - first_saves), mib(cluster, "Anonymous")
    before = sent_mib("bytes_moved")
    cluster.call("move", job, "--to", there)
    moved = sent_mib("bytes_moved") - before
    await_huge_pages("a move")
    os.kill(cluster.family(there)[1], signal.SIGKILL)
    time.sleep(1)
    await_huge_pages("a restore")
    verdict(0 < saved < 1 and 0 < moved < 1 and held < 70 and not cluster.listing("jobs")[0]["ended_at"],
            f"of 49 MiB that were touched, the worker held {held}, a checkpoint sent {saved:.2f}, and a warm move {moved:.2f}")
