#!/usr/bin/env python3
"""One program sleeps for ten minutes, and another has a watchdog of `alarm(600)`. Then the machines' wall clocks are all set an hour forward,
and both are moved. Sleeps "are counted on steady clocks" (docs/ARCHITECTURE.md),
as Linux counts relative sleeps and alarms, so neither should notice.

CONTROL=1 leaves the clocks alone."""
import os
import time

from rig import verdict
from stepped_clocks import SteppedCluster

with SteppedCluster() as cluster:
    jobs = {"sleep(600)": cluster.nap(600), "alarm(600)": cluster.nap(100000, 600)}
    cluster.step(0 if os.environ.get("CONTROL") else 3600)
    time.sleep(6)
    for job in jobs.values():
        cluster.move_away(job)
    statuses = {name: cluster.call("wait", job, limit=5)[0] for name, job in jobs.items()}
ended = {name: status for name, status in statuses.items() if status is not None}
verdict(not ended, f"within half a minute these have ended, with these statuses: {ended}")
