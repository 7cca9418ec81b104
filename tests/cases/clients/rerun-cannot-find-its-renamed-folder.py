#!/usr/bin/env python3
"""Task 0 publishes a file `a`, and task 1 a folder `a`, which becomes `a.task-1`. Task 1 is run again, and fails with 125: "Not a directory".

A task that is run again replaces what its own index published (STORES.md). With CONTROL=1 both write a file.
"""
from rig import Cluster, cannot_tell, verdict
from store_rig import CONTROL, SHARED, allowing

with allowing(Cluster(nodes=2)) as cluster:
    for indices, run in ("0-1%1", "old"), ("1", "new"):
        script = f"if [ $TIDEWATER_INDEX != {9 if CONTROL else 1} ]; then echo {run} > a; else mkdir a; echo {run} > a/b; fi"
        status, _, err = cluster.call("run", "--with=mkdir", f"--array={indices}", f"--output={SHARED.as_uri()}/out/", "bash", "--", "-c", script)
        if status and run == "old":
            cannot_tell(err)
found = sorted(it.read_text().strip() for it in (SHARED / "out").rglob("*") if it.is_file() and ".tidewater" not in str(it))
verdict(status == 0 and found == ["new", "old"], f"the rerun gave {status} {err[-200:]!r}, and the folder has {found}")
