#!/usr/bin/env python3
"""As crash-of-both-ranks-loses-unsaved-files.py, but the sender has an unsaved file too, and sends its last message well after it wrote that."""
from pathlib import Path

from held_disks import (
    HOLD,
    cancel_and_hold_the_delivery,
    fetches_whole,
    start,
    with_held_disks,
)
from rig import SCRATCH, build, verdict

WRITE = 'write(open("note", O_WRONLY | O_CREAT, 0644), "n", 1), puts("noted"), fflush(stdout), sleep(1);'
source = Path(__file__).with_name("answering-ranks.c").read_text()
(SCRATCH / "noting.c").write_text(source.replace("if (is_line) return 3;", WRITE))
with with_held_disks() as cluster:
    for node in cluster.nodes:
        HOLD[node].touch()
    job, _, _ = start(cluster, build(SCRATCH / "noting.c"), "never", "-n", 2, "--recovery", "thread")
    cancel_and_hold_the_delivery(cluster, job)
    cluster.kill(*cluster.nodes)
    HOLD["head0"].unlink()
    cluster.start(*cluster.nodes)
    cluster.call("wait", job, limit=150)
    is_whole, story = fetches_whole(cluster, job)
verdict(is_whole and (SCRATCH / "note").read_text() == "n", story)
