#!/usr/bin/env python3
"""Rank 0 prints a line and then sends a message. Its node and the controller crash before the line is stored. The job is suspended during the replay, and cancelled.

The line must be in the output. CONTROL=1 leaves out the suspension.
"""
import os
import time
from pathlib import Path

from held_disks import HOLD, with_held_disks
from rig import build, cannot_tell, until, verdict

program = build(Path(__file__).with_name("late-line.c"))
with with_held_disks() as cluster:
    job = cluster.detach("-n", 2, program)
    until(lambda: "ready" in cluster.call("logs", job)[1], 60) or cannot_tell("the job did not start")
    HOLD["head0"].touch()
    until(lambda: cluster.listing("jobs", job)[0]["progress"], 300) or cannot_tell("rank 1 got no message")
    lost = cluster.listing("threads", job)[0]
    cluster.kill("head0", lost["node"])
    cluster.start("head0", lost["node"])
    until(lambda: (now := cluster.listing("threads", job)[0])["epoch"] > lost["epoch"] and now["state"] == "running", 60) or cannot_tell("no replay began")
    HOLD["head0"].unlink()
    time.sleep(1.5)  # The replay hears that its first line is stored already.
    if not os.environ.get("CONTROL"):
        cluster.call("suspend", job)[0] == 0 or cannot_tell("the job was not suspended")
    cluster.call("cancel", job)
    err, out = cluster.call("wait", job)[2], cluster.call("logs", job)[1]
    verdict("bad" in out, f"the job printed {out!r}, and `wait` said {err!r}")
