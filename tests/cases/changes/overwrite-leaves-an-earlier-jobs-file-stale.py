#!/usr/bin/env python3
"""A stale file is in the way of a chain's first job. Fetching the second with `--overwrite` must replace it, and spare a result that was edited since.

CONTROL=1 has one job write all.
"""
import os

from rig import SCRATCH, Cluster, missed, verdict

work = SCRATCH / "work"
work.mkdir()
os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
with Cluster(nodes=2, cpus=1) as cluster:
    job = cluster.detach("sh", "--", "-c", "echo new > table; echo new > notes", cwd=work)
    if not os.environ.get("CONTROL"):
        job = cluster.detach("--after", job, "sh", "--", "-c", "echo done > report", cwd=work)
    cluster.call("wait", job)
    (work / "table").write_text("stale\n")
    if cluster.call("fetch", job, cwd=work)[0] != 125:
        missed("nothing was withheld")
    (work / "notes").write_text("new\n" if os.environ.get("CONTROL") else "edited\n")
    notes = (work / "notes").read_text()
    status, _, err = cluster.call("fetch", "--overwrite", job, cwd=work)
table = (work / "table").read_text()
verdict((status, table, (work / "notes").read_text()) == (0, "new\n", notes), f"fetch --overwrite gave {status} and {err!r}, and left {table!r}")
