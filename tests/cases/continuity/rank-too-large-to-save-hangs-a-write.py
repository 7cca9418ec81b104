#!/usr/bin/env python3
"""In a job that recovers as a whole, a small rank writes a file until the disks are full. The other rank has more memory than is ever
kept free for a checkpoint, so no cut can release anything. The write must get ENOSPC, and not wait for that cut."""
# Needs root.
from rig import until, verdict
from small_disks import FILLER, with_small_disks

with with_small_disks() as cluster:
    job = cluster.detach("-n", 2, "--recovery", "job", FILLER, "--", 850, 0)
    is_refused = until(lambda: "ENOSPC" in cluster.call("logs", job)[1], 30)
verdict(is_refused, "the write got ENOSPC" if is_refused else "the write has not returned after 30 s")
