#!/usr/bin/env python3
"""A fetch keeps a file whose backup could not be made, or else exits with 125.

Trigger: the job that rotates the file is the first of a chain. With CONTROL=1 it is alone.
Cause: `--overwrite` applied only the earlier job's blocked file again, and left out the rename that was withheld with it."""

import os

from rig import SCRATCH, Cluster, missed, verdict

work = SCRATCH / "work"
work.mkdir()
(work / "table").write_text("old\n")
os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
script = "mv table table.old; echo new > table"
with Cluster(nodes=2, cpus=1) as cluster:
    job = cluster.detach("--with=mv", "sh", "--", "-c", script, cwd=work)
    if not os.environ.get("CONTROL"):
        job = cluster.detach("--after", job, "sh", "--", "-c", ": > report", cwd=work)
    cluster.call("wait", job)
    (work / "table").write_text("old\nedited\n")
    cluster.call("fetch", job, cwd=work)[0] == 125 or missed("nothing was withheld")
    status, _, err = cluster.call("fetch", "--overwrite", job, cwd=work)
is_kept = any("old" in it.read_text() for it in work.iterdir())
verdict(
    is_kept or status == 125,
    f"the fetch gave {status} and {err!r}, and left {os.listdir(work)}",
)
