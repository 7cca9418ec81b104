#!/usr/bin/env python3
"""Both nodes' disks refuse checkpoints. A job is cancelled, so its file leaves from memory, and both nodes restart meanwhile.
The replay needs a message that its stopped sender has lost. The file must be delivered."""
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
    job, _, _ = start(cluster, program, "never", "-n", 2, "--recovery", "thread")
    cancel_and_hold_the_delivery(cluster, job)
    cluster.kill(*cluster.nodes)
    HOLD["head0"].unlink()
    cluster.start(*cluster.nodes)
    cluster.call("wait", job, limit=150)[0] == 130 or cannot_tell("worse than is known: the job does not end")
    verdict(*fetches_whole(cluster, job))
