#!/usr/bin/env python3
# Needs root.
"""A script writes `seed=N` in one file of a shared folder, submits a job that reads it, and goes on to the next N. The file system keeps
times in whole seconds, as sshfs and many a Lustre do.

Each job should read its own seed, or fail and name the input. But a version is only a size and two times, so jobs succeed with a
later job's seed. CONTROL=1 keeps nanoseconds.
"""
from connector_rig import CONTROL, SHARED, allowing, mounted

# isort: split
import time

from rig import SCRATCH, Cluster, verdict

jobs = {}
with mounted(SCRATCH / "export", SHARED, has_whole_seconds=not CONTROL), allowing(Cluster()) as cluster:
    cluster.call("run", "--with=cat", "--with=sleep", "bash", "--", "-c", "true")
    time.sleep(1.02 - time.time() % 1)
    for seed in range(3):
        (SHARED / "settings").write_text(f"seed={seed}\n")
        jobs[seed] = cluster.detach(f"--input={SHARED.as_uri()}/settings", "--with=cat", "--with=sleep", "bash", "--", "-c", "sleep 2; cat settings")
    read = {seed: cluster.call("logs", job)[1].strip() for seed, job in jobs.items() if cluster.call("wait", job)[0] == 0}
verdict(all(text == f"seed={seed}" for seed, text in read.items()), f"the jobs that succeeded read {read}")
