#!/usr/bin/env python3
"""A checkpoint with a job's file reaches only the owner's disk. The other node is paused, and the worker is killed, so the thread is
restored from that checkpoint. The job is cancelled, the owner crashes in the delivery, and the other node wakes before the owner is back.
No disk is lost, so the whole file must be delivered."""
import os
import signal
import time
from pathlib import Path

from held_disks import (
    HOLD,
    cancel_and_hold_the_delivery,
    fetches_whole,
    start,
    with_held_disks,
)
from rig import build, cannot_tell, until, verdict

program = build(Path(__file__).with_name("large-result.c"))
with with_held_disks() as cluster:
    for node in cluster.nodes:
        HOLD[node].touch()
    job, owner, other = start(cluster, program, "2s")
    HOLD[owner].unlink()
    time.sleep(6)
    cluster.signal(signal.SIGSTOP, other)
    until(lambda: any(it["state"] == "down" for it in cluster.listing("nodes")), 40) or cannot_tell("the paused node stayed up")
    for pid in cluster.family(owner)[1:]:
        os.kill(pid, signal.SIGKILL)
    time.sleep(4)
    cancel_and_hold_the_delivery(cluster, job)
    cluster.kill(owner)
    HOLD["head0"].unlink()
    cluster.signal(signal.SIGCONT, other)
    cluster.call("wait", job, limit=15)
    cluster.start(owner)
    verdict(*fetches_whole(cluster, job))
