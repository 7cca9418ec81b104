#!/usr/bin/env python3
"""Task 0 leaves a file `a`, and task 2 `a/b`, which becomes `a.task-2/b`. Task 2 is run again, after a task 1 that also has `a/b`.
It must replace what it published (STORES.md, Publishing). With CONTROL=1 the file of task 0 is called `c`."""
from connector_rig import CONTROL, SHARED, allowing

# isort: split
from rig import Cluster, verdict

with allowing(Cluster(nodes=2, cpus=1)) as cluster:
    for tasks, word in ("0,2", "old"), ("1,2", "new"):
        script = f"if ((TIDEWATER_INDEX)); then mkdir a; echo {word} $TIDEWATER_INDEX > a/b; else echo > {'c' if CONTROL else 'a'}; fi"
        cluster.call("run", f"--array={tasks}%1", f"--output={SHARED.as_uri()}/out/", "--with=mkdir", "bash", "--", "-c", script)
found = {str(it.relative_to(SHARED)): it.read_text().strip() for it in SHARED.glob("out/a*/b*")}
verdict(sorted(found.values()) == ["new 1", "new 2"], f"the folder has {found}")
