#!/usr/bin/env python3
"""A cancel keeps a job's output and files so far, and commits the rest of a rank with --cpus. Here such a rank has written a file and printed,
its node dies, and the job is cancelled. Unless the lines and the file come all the same, a command must say that they may be missing.

CONTROL=1 leaves the crash out."""
import os
from pathlib import Path

from rig import SCRATCH, Cluster, build, missed, until, verdict
from wide_faults import node_of, stored_bytes

program = build(Path(__file__).with_name("saves.c"))
with Cluster(nodes=3, cpus=2) as cluster:
    cluster.call("tenant", "add", "lab")
    job = cluster.detach("--tenant", "lab", "--cpus", 2, program)
    node = node_of(cluster, job)
    if not until(lambda: stored_bytes(cluster, "lab") >= 4 << 20, 60):
        missed("the output was not stored")
    if not os.environ.get("CONTROL"):
        cluster.kill(node)
    said = cluster.call("cancel", job, limit=120)[2] + cluster.call("wait", job)[2]
    _, out, err = cluster.call("logs", job)
    status, _, fetched = cluster.call("fetch", job, "--output-dir", "out")
said += err + fetched
has_result = any(it.read_text() == "42\n" for it in (SCRATCH / "out").rglob("result*"))
is_told = any(word in said for word in ("missing", "lost", "void"))
verdict(is_told or has_result and len(out) >= 3 << 20,
        f"{len(out)} of {4 << 20} bytes are in the log, the file {'came' if has_result else 'is gone'}, fetch gave {status}, and the commands said {said!r}")
