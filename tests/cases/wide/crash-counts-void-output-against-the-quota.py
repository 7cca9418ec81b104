#!/usr/bin/env python3
"""A crash may delay a job, but cannot change its answer. A rank with --cpus prints 12 MiB under a storage limit of 20 MiB, and its
worker is killed before that is committed. The restored copy is refused room, so the job fails. Without --cpus it succeeds.

With `scratch` as an argument, the program first writes and removes a file, and it is that write which gets EDQUOT after the crash.

Cause: a restored copy voids the lost one's output only at its first write (`try_roll_back`), but it draws storage before that
(`write_stream`, `draw_for_write`). So the leader still counts the void bytes. CONTROL=1 leaves the crash out."""
# Expected to fail.
import os
import sys
from pathlib import Path

from rig import Cluster, build, missed, until, verdict
from wide_faults import kill_workers, node_of, stored_bytes

program = build(Path(__file__).with_name("prints.c"))
with Cluster(nodes=3, cpus=2) as cluster:
    cluster.call("tenant", "add", "lab", "--max-storage", "20MiB")
    job = cluster.detach("--tenant", "lab", "--cpus", 2, program, "--", 12, 8, *sys.argv[1:])
    node = node_of(cluster, job)
    if not until(lambda: stored_bytes(cluster, "lab") >= 12 << 20, 60):
        missed("the output was not stored")
    if cluster.call("logs", job)[1]:
        missed("the output was committed before the crash")
    if not os.environ.get("CONTROL"):
        kill_workers(cluster, node)
    status, _, why = cluster.call("wait", job, limit=180)
    _, out, err = cluster.call("logs", job)
verdict(status == 0 and len(out) == 12 << 20, f"status {status}, with {len(out)} bytes printed: {why.strip()} {err.strip()[-300:]}")
