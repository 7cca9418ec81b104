#!/usr/bin/env python3
"""The output of a rank with --cpus is shown once a checkpoint has committed it, at the next one at the latest. A suspension takes a
checkpoint, but what was printed before it stayed hidden for as long as the job was suspended. `cancel --force` then lost it.

Cause: only the rank can write `Stream::Commit`, after it hears that its checkpoint is confirmed. A suspended one was dropped
without that. CONTROL=1 leaves --cpus out."""
import os
from pathlib import Path

from rig import Cluster, build, missed, until, verdict
from wide_faults import stored_bytes

program = build(Path(__file__).with_name("prints.c"))
with Cluster(nodes=3, cpus=2) as cluster:
    cluster.call("tenant", "add", "lab")
    job = cluster.detach("--tenant", "lab", *([] if os.environ.get("CONTROL") else ["--cpus", 2]), program, "--", 4, 600)
    if not until(lambda: stored_bytes(cluster, "lab") >= 4 << 20, 60):
        missed("the output was not stored")
    status, _, err = cluster.call("suspend", job)
    if status != 0:
        missed(f"it was not suspended: {err}")
    is_shown = until(lambda: len(cluster.call("logs", job)[1]) >= 3 << 20, 10)
    cluster.call("cancel", "--force", job)
    shown = len(cluster.call("logs", job)[1])
verdict(is_shown, f"it printed 4 MiB before its suspension's checkpoint; the log has {shown} bytes, 10 s and a `cancel --force` later")
