#!/usr/bin/env python3
# Needs root.
"""A thread that frees all but 4 KiB of each huge page gives the rest back. The kernel would keep it, and count it for nobody."""
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Cluster, build, cannot_tell, until, verdict
from worker_pages import mib, workers

FRAME_BITS, IN_HUGE_PAGE = (1 << 55) - 1, 1 << 22


def entry(path, nth):
    with open(path, "rb") as file:
        return int.from_bytes(os.pread(file.fileno(), 8, 8 * nth), "little")


program = build(Path(__file__).with_name("huge-heap.c"))
with Cluster(nodes=2, cpus=1) as cluster:
    cluster.call("drain", "node1")
    job = cluster.detach(program, "--", "thin")
    until(lambda: mib(cluster, "AnonHugePages") >= 40, 30) or verdict(False, "the heap got no huge pages")
    until(lambda: "thinned" in cluster.call("logs", job)[1], 60) or cannot_tell("the job freed nothing")
    pages = [int(line[5:], 16) >> 12 for line in cluster.call("logs", job)[1].splitlines() if line.startswith("kept ")]
    frames = [entry(f"/proc/{workers(cluster)[0]}/pagemap", page) & FRAME_BITS for page in pages]
    (frames and all(frames)) or cannot_tell("the kernel does not say where the pages are")
    whole = sum(bool(entry("/proc/kpageflags", frame) & IN_HUGE_PAGE) for frame in frames)
    verdict(whole == 0, f"{whole} of the {len(pages)} pages that it kept still hold 2 MiB each")
