#!/usr/bin/env python3
# Expected to fail.
"""A cancelled job delivers its files and ends even if its ranks no longer fit in the cluster together.

Six ranks fill three nodes, exchange messages, and have written to their files since their last checkpoint. One node dies for good, and the job is cancelled.
Two ranks make way for the lost two, whose replay then needs their mail. Nobody makes way for them in turn, so the job never ends.

Cause: `Threads::awaits_room` (crates/protocol/src/directory/stopping.rs) is false for a thread whose own files are saved, though a replay waits for its mail.

With CONTROL=1 the nodes that are left have room."""

import os
import sys
from pathlib import Path

from listings import job_row, rows
from rig import Cluster, build, cannot_tell, until, verdict

RANKS, PATIENCE_S = 6, 45
RECOVERY = sys.argv[1] if sys.argv[1:] else "thread"

program = build(Path(__file__).with_name("ring-diarist.c"))
with Cluster(nodes=3, memory="1GiB" if os.environ.get("CONTROL") else "600MiB") as c:
    flags = ["--reserve", "200MiB", "--recovery", RECOVERY]
    job = c.detach("-n", RANKS, *flags, "--checkpoint-every", "never", program, "--", 0)
    has_lapped = lambda: c.call("logs", job)[1].count("lap 50\n") == RANKS
    until(has_lapped, 120) or cannot_tell("the ring did not start")
    c.kill(rows(c, "threads", job)[0]["node"])
    is_down = lambda: any(it["state"] == "down" for it in c.listing("nodes"))
    until(is_down, 120) or cannot_tell("the node is not down")
    c.call("cancel", job, limit=2)
    has_ended = until(lambda: job_row(c, job)["ended_at"], PATIENCE_S)
    last = job_row(c, job)
    verdict(has_ended, f"after its cancel it is {last['state']}: {last['waiting']}")
