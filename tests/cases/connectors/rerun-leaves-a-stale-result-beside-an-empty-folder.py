#!/usr/bin/env python3
"""In turn, task 0 leaves an empty folder `x`, task 1 a file `x`, and task 2 a file `x/result`. Task 2 is run again,
and must replace what its index published (STORES.md, Publishing). With CONTROL=1 task 0 leaves nothing."""
import os

from rig import SCRATCH, Cluster, cannot_tell, verdict

(shared := SCRATCH / "shared").mkdir()
script = f"case $TIDEWATER_INDEX in 0) {':' if os.environ.get('CONTROL') else 'mkdir x'};; 1) echo other > x;; 2) mkdir x; echo $0 > x/result;; esac"
with Cluster(nodes=2, cpus=1) as cluster:
    cluster.call("tenant", "set", "default", "--stores", shared.as_uri())
    for tasks, word in ("0-2%1", "old"), ("2", "new"):
        status, _, err = cluster.call("run", f"--array={tasks}", "--with=mkdir", f"--output={shared.as_uri()}/out/", "bash", "--", "-c", script, word)
        if status != 0:
            cannot_tell(err)
found = {str(it.relative_to(shared)): it.read_text() for it in shared.glob("out/x*/result*")}
verdict(list(found.values()) == ["new\n"], f"task 2's results are {found}")
