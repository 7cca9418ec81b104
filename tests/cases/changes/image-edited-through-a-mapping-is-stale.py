#!/usr/bin/env python3
"""A file of an image is edited through a mapping between two submissions, which changes none of its times. The second job must read the edit."""
import mmap
import time

from change_rig import HOME, WORK, write
from rig import Cluster, verdict

IMAGE = HOME / "image"
write({f"share/{nth}": "old\n" for nth in range(20)}, IMAGE)
with Cluster(nodes=2, cpus=1) as cluster, open(IMAGE / "share/7", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapped:
    mapped[0:1] = b"A"
    # The hash of a file that has only just changed is never remembered.
    time.sleep(0.2)
    read = []
    for byte in b"A", b"B":
        mapped[0:1] = byte
        read.append(cluster.call("run", f"--image={IMAGE}", "cat", "--", str(IMAGE / "share/7"), cwd=WORK)[:2])
verdict(read == [(0, "Ald\n"), (0, "Bld\n")], f"the jobs gave {read}")
