#!/usr/bin/env python3
"""A thread of 200 MiB writes a scratch file until it gets ENOSPC, and deletes it. The disks have 800 MiB each, so a file of 64 MiB should
then fit. The deleted file's room never comes back, and every later write gets ENOSPC.

CONTROL=1 gives the thread a heap of 1 MiB."""
# Needs root.
import os

from rig import cannot_tell, verdict
from small_disks import FILLER, with_small_disks

with with_small_disks() as cluster:
    status, out, err = cluster.call("run", FILLER, "--", 1 if os.environ.get("CONTROL") else 200, 64, limit=45)
"of 2000 MiB, and got ENOSPC" in out or cannot_tell(f"the disks did not fill: {err.strip()}")
verdict(status == 0, f"the job ended with {status}: {'; '.join(out.splitlines())}")
