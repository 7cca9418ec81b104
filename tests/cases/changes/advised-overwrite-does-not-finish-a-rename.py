#!/usr/bin/env python3
# Expected to fail.
"""The `--overwrite` that a fetch advises gives a renamed file its name, or else exits with 125.

Promise: "`--overwrite` replaces yours", and a fetch that withholds a change exits with 125 (PROGRAMS.md).
Trigger: a lone job renames one of its user's files over another, which the user has edited since. A first fetch saves it as
`table.job-ID`, and advises `--overwrite`. With CONTROL=1 the job copies the file and removes it.
Cause: `find_renamed` in crates/cli/src/results/renames.rs finds the file under the name beside, and takes the rename for done.
"""

import os

from rig import SCRATCH, Cluster, missed, verdict

work = SCRATCH / "work"
work.mkdir()
(work / "table").write_text("old\n")
(work / "next").write_text("new\n")
os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
script = "cp next table; rm next" if os.environ.get("CONTROL") else "mv next table"
FLAGS = ["--with=mv", "--with=cp", "--with=rm", "--input=next"]
with Cluster(nodes=2, cpus=1) as cluster:
    job = cluster.detach(*FLAGS, "sh", "--", "-c", script, cwd=work)
    cluster.call("wait", job)[0] == 0 or missed("the job failed")
    (work / "table").write_text("old\nedited\n")
    status, _, err = cluster.call("fetch", job, cwd=work)
    status == 125 and "--overwrite" in err or missed("nothing was in the way")
    status, _, err = cluster.call("fetch", "--overwrite", job, cwd=work)
left = {it.name: it.read_text() for it in work.iterdir()}
verdict(
    status == 125 or left["table"] == "new\n",
    f"the fetch gave {status} and {err!r}, and left {left}",
)
