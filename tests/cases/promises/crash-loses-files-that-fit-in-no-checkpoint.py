#!/usr/bin/env python3
"""Both nodes' disks refuse checkpoints. A job is cancelled, so its file leaves from memory, and its node restarts meanwhile.
The log is whole, so a replay can write the file again. It must be delivered."""
from pathlib import Path

from held_disks import (
    HOLD,
    cancel_and_hold_the_delivery,
    fetches_whole,
    start,
    with_held_disks,
)
from rig import build, verdict

program = build(Path(__file__).with_name("large-result.c"))
with with_held_disks() as cluster:
    for node in cluster.nodes:
        HOLD[node].touch()
    job, owner, _ = start(cluster, program, "never")
    cancel_and_hold_the_delivery(cluster, job)
    cluster.kill(owner)
    HOLD["head0"].unlink()
    cluster.start(owner)
    verdict(*fetches_whole(cluster, job))
