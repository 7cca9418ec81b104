#!/usr/bin/env python3
"""A program sleeps for 12 s. The machines' wall clocks are all set an hour back, and the thread is then moved every 6 s.
Its clock "never goes back or stands still" (docs/PROGRAMS.md), so it should wake on time. Each move starts the sleep again.

CONTROL=1 leaves the clocks alone."""
import os
import time

from rig import verdict
from stepped_clocks import SteppedCluster

with SteppedCluster() as cluster:
    job = cluster.nap(12)
    began = time.time()
    cluster.step(0 if os.environ.get("CONTROL") else -3600)
    while (status := cluster.call("wait", job, limit=6)[0]) is None and time.time() < began + 36:
        cluster.move_away(job)
    slept = time.time() - began
verdict(status == 0 and slept < 20, f"{slept:.0f} s into a sleep of 12 s, the thread {'sleeps on' if status is None else 'has ended'}")
