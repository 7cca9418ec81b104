#!/usr/bin/env python3
"""A job with `--output` takes over its worker, delivers one file that it says is a hole of 2^62 bytes, and exits with 0.

No honest file is larger than 1 TiB, so the worker should be killed or the job failed, at no cost to anyone else.
Instead the leader lists the pieces of the first part in its memory until the machine has none left. The job is on record as due to be
published, so each later leader does the same. This case kills a controller that passes 1.5 GiB, as the kernel would later.
With CONTROL=1 the hole has 1 MiB.
"""
import struct

from rig import SCRATCH, Cluster, build, cannot_tell, until, verdict
from tenants_rig import CONTROL, ORDINARY, MemoryWatch, tenant


def frame(*event: int) -> bytes:
    """An event of thread 0."""
    return struct.pack("<I", 2 + len(event)) + bytes([0, 0, *event])


OUTPUT, EXITED, SPANS = 11, 12, 6
span = struct.pack("<3Q", 0, 0, 1 << (20 if CONTROL else 62))
(SCRATCH / "frames").write_bytes(frame(OUTPUT, len("attacking\n"), SPANS, 1, ord("x"), len(span), *span) + frame(EXITED, 0, 0, 0))
hostile, ordinary, shared = build("tests/programs/native/hostile.c"), build(ORDINARY), SCRATCH / "shared"
shared.mkdir()
heads = ["head0", "head1", "head2"]
with Cluster(nodes=2, heads=3) as cluster:
    mallory = tenant(cluster, "mallory", "--max-threads", 1, "--max-memory", "32MiB", "--max-storage", "16MiB", "--stores", shared.as_uri())
    other = tenant(cluster, "other")
    watch = MemoryWatch(cluster, heads + cluster.nodes, 1536)
    job = cluster.detach("--input", "frames", "--output", shared.as_uri(), hostile, "--", "deaf", config=mallory)
    if not until(lambda: watch.killed or "attacking" in cluster.call("logs", job, limit=5)[1], 30):
        cannot_tell("the job did not start")
    if until(lambda: watch.killed, 15):
        until(lambda: len(watch.killed) == 3, 60)
    status = cluster.call("run", ordinary, config=other, limit=20)[0]
    verdict(not watch.killed and status == 0, f"{watch.killed or 'no members'} passed 1.5 GiB, and another tenant's job then gave {status}; peaks in MiB: {watch.peaks}")
