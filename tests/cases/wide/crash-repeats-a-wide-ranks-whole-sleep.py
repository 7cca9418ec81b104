#!/usr/bin/env python3
"""A crash repeats less than 10 s of a sleep (PROGRAMS.md, "Time and randomness"). A rank with --cpus that is killed 12 s into a
sleep of 16 s sleeps all of it again.

Cause: `secure_sleep` notes the clock in the log, which such a rank does not keep, and nothing asks for a checkpoint in its place.
CONTROL=1 leaves --cpus out, and keeps the crash."""
# Expected to fail.
import os
import time
from pathlib import Path

from rig import Cluster, build, missed, verdict
from wide_faults import kill_workers, node_of

program = build(Path(__file__).with_name("naps.c"))
with Cluster(nodes=3, cpus=2) as cluster:
    job = cluster.detach(*([] if os.environ.get("CONTROL") else ["--cpus", 2]), program)
    node = node_of(cluster, job)
    first_began = time.time()
    time.sleep(12)
    kill_workers(cluster, node)
    if cluster.call("wait", job, limit=180)[0] != 0:
        missed("the job did not succeed")
    repeated = int(cluster.call("logs", job)[1] or missed("the log could not be read")) - first_began
verdict(repeated < 10, f"the sleep that ended began {repeated:.0f} s after the first one")
