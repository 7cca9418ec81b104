#!/usr/bin/env python3
"""A cancel keeps a job's output and files so far, and commits the rest of a rank with --cpus. If a lost thread's later output is missing,
`run` and `wait` say so. Here such a rank has written a file and printed, its node dies, and the job is cancelled. The lines and the file
are gone, no command says so, and `fetch` exits with 0. A rank that has no files gets the notice, and one without --cpus loses nothing.

Cause: the rank is restored only to be stopped, `close_output` voids all past its checkpoint, and since it has no log
`is_behind` is false. So it counts as having delivered everything. CONTROL=1 leaves the crash out."""
# Expected to fail.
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
