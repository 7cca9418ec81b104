#!/usr/bin/env python3
"""As crash-of-both-ranks-loses-unsaved-files.py, but the sender computes for 45 s before it answers. Its replay must be waited for."""
from pathlib import Path

from held_disks import (
    HOLD,
    cancel_and_hold_the_delivery,
    fetches_whole,
    start,
    with_held_disks,
)
from rig import SCRATCH, build, verdict

COMPUTE = "for (time_t began = time(0); time(0) < began + 45;) for (volatile int i = 0; i < 50000000; i++) {}"
source = Path(__file__).with_name("answering-ranks.c").read_text()
(SCRATCH / "slow.c").write_text("#include <time.h>\n" + source.replace("if (is_line) return 3;", COMPUTE))
with with_held_disks() as cluster:
    for node in cluster.nodes:
        HOLD[node].touch()
    job, _, _ = start(cluster, build(SCRATCH / "slow.c"), "never", "-n", 2, "--recovery", "thread")
    cancel_and_hold_the_delivery(cluster, job)
    cluster.kill(*cluster.nodes)
    HOLD["head0"].unlink()
    cluster.start(*cluster.nodes)
    cluster.call("wait", job, limit=150)
    verdict(*fetches_whole(cluster, job))
