#!/usr/bin/env python3
# Expected to fail.
"""A fetch keeps a file whose backup could not be made, or else exits with 125.

Promise: "If a change is withheld from the folder where it was made, `fetch` exits with 125" (PROGRAMS.md).
Trigger: the first job of a chain renames `table` to `table.old`, the second writes `table`, and its user has edited `table` meanwhile.
The first fetch advises `--overwrite`. With CONTROL=1 one job does both.
Cause: `Destination::fetch` in crates/cli/src/results/earlier.rs skips an earlier job that has been applied once, though its rename was
withheld. `note_blocked` keeps only that job's own file off the path, and not the later job's.
"""

import os

from rig import SCRATCH, Cluster, missed, verdict

work = SCRATCH / "work"
work.mkdir()
(work / "table").write_text("old\n")
os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
ROTATE, WRITE = "mv table table.old", "echo new > table"
with Cluster(nodes=2, cpus=1) as cluster:
    if os.environ.get("CONTROL"):
        job = cluster.detach(
            "--with=mv", "sh", "--", "-c", f"{ROTATE}; {WRITE}", cwd=work
        )
    else:
        job = cluster.detach("--with=mv", "sh", "--", "-c", ROTATE, cwd=work)
        job = cluster.detach("--after", job, "sh", "--", "-c", WRITE, cwd=work)
    cluster.call("wait", job)[0] == 0 or missed("the job failed")
    (work / "table").write_text("old\nedited\n")
    cluster.call("fetch", job, cwd=work)[0] == 125 or missed("nothing was withheld")
    status, _, err = cluster.call("fetch", "--overwrite", job, cwd=work)
left = {it.name: it.read_text() for it in work.iterdir()}
verdict(
    status == 125 or any("old" in it for it in left.values()),
    f"the fetch gave {status} and {err!r}, and left {left}",
)
