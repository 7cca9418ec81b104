#!/usr/bin/env python3
"""A job appends to a table, which its user moves away before the fetch. The old lines must not come back under its name.

CONTROL=1 puts an empty table in its place.
"""
import os

from rig import SCRATCH, Cluster, verdict

work = SCRATCH / "work"
work.mkdir()
os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
(work / "table").write_text("old\n")
with Cluster(nodes=2, cpus=1) as cluster:
    job = cluster.detach("--input=table", "sh", "--", "-c", "echo new >> table", cwd=work)
    cluster.call("wait", job)
    (work / "table").rename(work / "table.1")
    if os.environ.get("CONTROL"):
        (work / "table").touch()
    status, _, err = cluster.call("fetch", job, cwd=work)
found = {it.name: it.read_text() for it in work.iterdir()}
verdict((status, found.get("table", ""), found.get(f"table.job-{job}")) == (125, "", "old\nnew\n"), f"fetch gave {status} and {err!r}, and left {found}")
