#!/usr/bin/env python3
# Expected to fail.
"""A job renames a folder that came from a Mac, and so has a file whose name is `Icon` and a carriage return.

Promise: `run` changes the working folder as the job did, and a file that no job may change goes with the folder that holds it.
Trigger: a control character in the name of one of the folder's files. CONTROL=1 names it `.gitattributes`, which is carried along.
Cause: `fetch` takes such a name for one that gives orders, but does not let it go with its folder. So the folder is split in two.
"""

import os

from rig import SCRATCH, Cluster, verdict

NAME = ".gitattributes" if os.environ.get("CONTROL") else "Icon\r"
work = SCRATCH / "work"
(work / "old").mkdir(parents=True)
for name in ("table", NAME):
    (work / "old" / name).write_text("text\n")
with Cluster(nodes=2, cpus=1) as cluster:
    status, _, err = cluster.call("run", "mv", "--", "old", "new", cwd=work)
left = {str(it.relative_to(work)) for it in work.rglob("*")}
verdict(
    (status, left) == (0, {"new", "new/table", f"new/{NAME}"}),
    f"run gave {status} and {err!r}, and left {sorted(left)}",
)
