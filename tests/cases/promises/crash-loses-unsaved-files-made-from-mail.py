#!/usr/bin/env python3
"""Both nodes' disks refuse checkpoints. A job is cancelled, so its file leaves from memory, and its node restarts meanwhile.
The replay needs a message from a rank that has been stopped. The file should be delivered."""
from pathlib import Path

from held_disks import (
    HOLD,
    cancel_and_hold_the_delivery,
    fetches_whole,
    start,
    with_held_disks,
)
from rig import build, cannot_tell, verdict

program = build(Path(__file__).with_name("answering-ranks.c"))
with with_held_disks() as cluster:
    for node in cluster.nodes:
        HOLD[node].touch()
    job, owner, _ = start(cluster, program, "never", "-n", 2, "--recovery", "thread")
    cancel_and_hold_the_delivery(cluster, job)
    cluster.kill(owner)
    HOLD["head0"].unlink()
    cluster.start(owner)
    cluster.call("wait", job)[0] == 130 or cannot_tell("worse than is known: the job does not end")
    verdict(*fetches_whole(cluster, job))
