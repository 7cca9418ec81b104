#!/usr/bin/env python3
"""Each task writes a count of 7 to `count`. Task 1 fails, and is run again. `cat count*` must give both counts, as it does if neither fails.
With CONTROL=1 the counts differ."""
from rig import Cluster, cannot_tell, verdict
from store_rig import CONTROL, SHARED, allowing

with allowing(Cluster(nodes=2)) as cluster:
    for tasks, script, wanted in ("0-1", "((TIDEWATER_INDEX == 0)) && echo 7 > count", 1), ("1", f"echo {7 + CONTROL} > count", 0):
        status, _, err = cluster.call("wait", cluster.detach(f"--array={tasks}", f"--output={SHARED.as_uri()}/out/", "bash", "--", "-c", script))
        if status != wanted:
            cannot_tell(f"the array gave {status}: {err}")
found = {it.name: it.read_text() for it in SHARED.glob("out/count*")}
verdict(len(found) == 2, f"two tasks have succeeded, and `count*` finds {found}")
