#!/usr/bin/env python3
"""In a job that recovers as a whole, as MPI jobs do, a small rank writes a file until the disks are full. The other rank has 200 MiB.
The write should get ENOSPC, after which the program deletes the file and ends. It never returns.

CONTROL=1 has the job recover thread by thread."""
# Needs root.
import os

from rig import cannot_tell, verdict
from small_disks import FILLER, with_small_disks

recovery = "thread" if os.environ.get("CONTROL") else "job"
# The write is refused if the large rank happens to take the room that the small one's checkpoint needs.
for _ in range(3):
    with with_small_disks() as cluster:
        job = cluster.detach("-n", 2, "--recovery", recovery, FILLER, "--", 200, 0)
        status, _, err = cluster.call("wait", job, limit=30)
        if "ENOSPC" not in cluster.call("logs", job)[1]:
            status is None or cannot_tell(f"the job ended with {status}: {err.strip()}")
            verdict(False, f"the write has not returned after 30 s: {err.strip()[-250:]}")
verdict(True, "the write got ENOSPC in three jobs of three")
