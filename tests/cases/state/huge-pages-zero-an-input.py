#!/usr/bin/env python3
"""A mapped input gets huge pages, and gets them again after its node has taken the memory back. Meanwhile no thread
reads a wrong word, although the kernel turns part of a huge page to zeros when only that part is freed."""
import array
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import SCRATCH, Cluster, build, cannot_tell, until, verdict
from worker_pages import mib

reader, holder = (build(Path(__file__).with_name(name)) for name in ("huge-input.c", "huge-heap.c"))
(SCRATCH / "a").write_text("This puts the next file at an odd place.")
(SCRATCH / "words").write_bytes(array.array("Q", range(1, (12 << 20) + 30_000)).tobytes())
with Cluster(nodes=2, cpus=2, memory="320MiB") as cluster:
    cluster.call("drain", "node1")
    job = cluster.detach("-n", 2, "--input", "a", "--input", "words", reader, "--", "words")
    least, regained = 96, 0
    while regained < 8 and until(lambda: mib(cluster, "ShmemPmdMapped") >= 90, 20):
        regained += 1
        rival = cluster.detach("-n", 5, holder, "--", "thin")
        until(lambda: mib(cluster, "ShmemPmdMapped") < 64, 20) or cannot_tell("the node took no memory back")
        time.sleep(1)
        least = min(least, mib(cluster, "ShmemPmdMapped"))
        cluster.call("cancel", rival)
    output = cluster.call("logs", job)[1]
    verdict(regained == 8 and not output, f"the input was in huge pages {regained} times of 8, with {least} MiB between, and its readers said {output!r}")
