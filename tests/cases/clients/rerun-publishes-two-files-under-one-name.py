#!/usr/bin/env python3
"""Each task writes `log` and `log.task-1`, as one does that converts all of an earlier array's results. Task 1 is run again.

Both of its files then go to `log.task-1.task-1`. One is lost, an old one stays, and the job succeeds. With CONTROL=1 the second is `log.other`.
"""
from rig import Cluster, cannot_tell, verdict
from store_rig import CONTROL, SHARED, allowing

names = ["log", "log.other" if CONTROL else "log.task-1"]
with allowing(Cluster(nodes=2)) as cluster:
    for indices, run in ("0-1%1", "old"), ("1", "new"):
        script = f"for name in {' '.join(names)}; do echo $TIDEWATER_INDEX {run} $name > $name; done"
        status, _, err = cluster.call("run", f"--array={indices}", f"--output={SHARED.as_uri()}/out/", "bash", "--", "-c", script)
        if status:
            cannot_tell(err)
found = {it.name: it.read_text().strip() for it in sorted((SHARED / "out").glob("log*"))}
verdict(sorted(found.values()) == [f"{who} {name}" for who in ("0 old", "1 new") for name in names], f"the folder has {found}")
