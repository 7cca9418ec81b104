#!/usr/bin/env python3
# Expected to fail.
"""A second run of an array whose tasks write one name must replace each `NAME.task-INDEX`. CONTROL=1 puts the index in the name."""
import os

from rig import SCRATCH, Cluster, verdict

work = SCRATCH / "work"
work.mkdir()
os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
name = "out.task-$TIDEWATER_INDEX" if os.environ.get("CONTROL") else "out"
with Cluster(nodes=2, cpus=1) as cluster:
    for word in ("old", "new"):
        status, _, _ = cluster.call("run", "--array=0-1", "sh", "--", "-c", f"echo {word} > {name}", cwd=work)
found = {it.name: it.read_text() for it in work.glob("out*") if it.is_file()}
verdict(status == 0 and found.get("out.task-1") == "new\n", f"the second run gave {status}, and left {found}")
