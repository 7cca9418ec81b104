#!/usr/bin/env python3
"""A node's memory and its cache of inputs are no larger for a file of 3 GB than for one of 0.5 GB, read or published. Other sizes in GB may be given."""
# Writes gigabytes.
import hashlib
import os
import re
import sys
import time
from contextlib import suppress
from pathlib import Path

from stores_rig import MIB, SHARED, Cluster, about, allowing, demand, ending, verdict


def usage(node: str) -> tuple[int, int]:
    """The memory of the node and its workers, and the size of its files that have no name, in MiB."""
    memory = cache = 0
    for pid in cluster.family(node):
        with suppress(OSError):
            memory += sum(map(int, re.findall(r"Rss(?:Anon|Shmem):\s*(\d+)", Path(f"/proc/{pid}/status").read_text())))
    for link in Path(f"/proc/{cluster.running[node].pid}/fd").iterdir():
        with suppress(OSError):
            cache = max(cache, link.stat().st_blocks * os.readlink(link).endswith("(deleted)"))
    return memory >> 10, cache >> 11


def peaks(size: int) -> list[int]:
    digest = hashlib.md5()
    with open(SHARED / "data", "wb") as file:
        for _ in range(size // MIB):
            file.write(piece := os.urandom(MIB))
            digest.update(piece)
    job, seen = cluster.detach(f"--input={SHARED.as_uri()}/data", f"--output={SHARED.as_uri()}", "cp", "--", "data", "copy"), []
    while about(cluster, job).get("exit_status") is None:
        seen += map(usage, cluster.nodes)
        time.sleep(0.05)
    ending(cluster, job, 0)
    with open(SHARED / "copy", "rb") as file:
        demand(hashlib.file_digest(file, "md5").digest() == digest.digest(), "the copy is wrong")
    cluster.call("rm", job)
    (SHARED / "copy").unlink()
    return [max(column) for column in zip(*seen)]


with allowing(Cluster(cpus=1, memory="2GiB")) as cluster:
    small, large = (peaks(int(float(gigabytes) * 1e9)) for gigabytes in sys.argv[1:] or (0.5, 3))
verdict(all(more < less + 128 for less, more in zip(small, large)), f"memory and cache peaked at {small} MiB for the small file, and {large} for the large")
