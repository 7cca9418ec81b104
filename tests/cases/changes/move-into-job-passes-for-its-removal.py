#!/usr/bin/env python3
"""A script that moves a file into `/job`, or prunes empty folders below it, succeeds, and its changes come back.

Promise: `/job` is another name for the working folder, and `run` changes that folder as the job did.
Trigger: `mv FILE /job` first tries to rename FILE to `/job` with RENAME_NOREPLACE, and `rmdir -p` and `os.removedirs` go up until
a folder is not empty. With CONTROL=1 the scripts name the working folder by its own path.
Cause: the worker took either call for an attempt to remove `/job`, though neither could have done so.
"""

import os

from rig import SCRATCH, Cluster, verdict

os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
SCRIPTS = [
    ("mv sub/b {}", ["a", "b", "sub"]),
    ("echo 1 > /tmp/c; mv /tmp/c {}/; rm a", ["c", "sub"]),
    ("rm sub/b; rmdir -p --ignore-fail-on-non-empty {}/sub", ["a"]),
]
wrong = []
with Cluster(nodes=2, cpus=1) as cluster:
    for nth, (script, wanted) in enumerate(SCRIPTS):
        work = SCRATCH / f"work-{nth}"
        (work / "sub").mkdir(parents=True)
        for name in ("a", "sub/b"):
            (work / name).write_text("text\n")
        script = script.format(work if os.environ.get("CONTROL") else "/job")
        status, _, _ = cluster.call("run", "sh", "--", "-c", script, cwd=work)
        left = sorted(os.listdir(work))
        if (status, left) != (0, wanted):
            wrong.append(f"`{script}` gave {status}, and left {left}")
verdict(not wrong, "; ".join(wrong) or "each script's changes came back")
