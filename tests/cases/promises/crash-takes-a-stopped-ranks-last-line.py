#!/usr/bin/env python3
"""Rank 0 prints why its job must fail, and tells rank 1, which exits. The controller's disk refuses that line for a few seconds,
and rank 0's node restarts meanwhile. The line should be in the job's output, whichever way the job recovers."""
import time
from pathlib import Path

from held_disks import HOLD, with_held_disks
from rig import build, cannot_tell, until, verdict

program = build(Path(__file__).with_name("answering-ranks.c"))
for recovery in "thread", "job":
    with with_held_disks() as cluster:
        job = cluster.detach("-n", 2, "--recovery", recovery, "--checkpoint-every", "never", program, "--", "line")
        until(lambda job=job: "ready" in cluster.call("logs", job)[1], 60) or cannot_tell("the job did not start")
        HOLD["head0"].touch()
        owner = cluster.listing("threads", job)[0]["node"]
        time.sleep(8)
        cluster.kill(owner)
        HOLD["head0"].unlink()
        cluster.start(owner)
        status, _, err = cluster.call("wait", job)
        out = cluster.call("logs", job)[1]
        if (status, out) != (3, "ready\nthe input is bad\n"):
            verdict(False, f"with recovery by {recovery}, the job had status {status}, and printed {out!r}. {err.strip()}")
verdict(True, "the line was kept")
