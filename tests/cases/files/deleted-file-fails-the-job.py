#!/usr/bin/env python3
"""A tenant may store 100 MiB. Its job writes a scratch file of 120 MiB, of which at most 88 MiB lie on the disks, deletes it, writes a result of
30 MiB and exits with 0. PROGRAMS.md counts a file as storage only until it is deleted, so the job should succeed. It fails with 125,
and its result is thrown away, because the deleted file's chunks still count when the result is delivered (N10, N13, I9).

CONTROL=1 has the program take a checkpoint after the deletion."""
# Expected to fail.
import os

from file_steps import fetches_whole, start
from rig import Cluster, verdict

with Cluster(nodes=2, cpus=1) as cluster:
    cluster.call("tenant", "set", "default", "--max-storage", "100MiB")
    pause = "checkpoint sleep 3" if os.environ.get("CONTROL") else "sleep 3"
    job = start(cluster, f"write /tmp/scratch 120 read /tmp/scratch 120 remove /tmp/scratch {pause} write result 30")
    status, _, err = cluster.call("wait", job, limit=120)
    is_whole, said = fetches_whole(cluster, job, 30)
    verdict(status == 0 and is_whole, f"the job had status {status}: {err.strip()!r}; {said}")
