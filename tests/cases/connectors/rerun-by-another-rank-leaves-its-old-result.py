#!/usr/bin/env python3
"""In each task, whichever rank finds the answer writes `result`. Task 1 is run again twice, and each time another rank does.

A task that is run again replaces what its own index published (STORES.md, Publishing). But the name had the rank in it, so the old file stayed.
"""
from connector_rig import CONTROL, SHARED, allowing, contents

# isort: split
from rig import Cluster, cannot_tell, verdict

with allowing(Cluster()) as cluster:
    for indices, rank, run in ("0-1%1", 1, "old"), ("1", 2, "newer"), ("1", 0, "newest"):
        script = f"if [ $TIDEWATER_RANK = {0 if CONTROL else rank} ]; then echo $TIDEWATER_INDEX-{run} > result; fi"
        status, _, err = cluster.call("run", "-n3", f"--array={indices}", f"--output={SHARED.as_uri()}/out/", "bash", "--", "-c", script)
        if status != 0:
            cannot_tell(f"the array gave {status}: {err}")
found = {name: text for name, text in contents(SHARED / "out").items() if not name.startswith(".tidewater-")}
verdict(found == {"result.task-0": "0-old", "result": "1-newest"}, f"the folder has {found}")
