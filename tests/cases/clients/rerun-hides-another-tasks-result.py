#!/usr/bin/env python3
"""Tasks 0 and 2 of an array both write `a`, and task 1 writes `b`. Tasks 1 and 2 fail, and are run again together.
Both results for `a` must stay in sight, as they do if task 2 is the first to succeed. CONTROL=1 runs only task 2 again."""
from rig import Cluster, cannot_tell, verdict
from store_rig import CONTROL, SHARED, allowing

WRITE = "names=(a b a); echo $TIDEWATER_INDEX > ${names[TIDEWATER_INDEX]}"
with allowing(Cluster(nodes=2)) as cluster:
    for tasks, script, wanted in ("0-2", f"((TIDEWATER_INDEX == 0)) && {{ {WRITE}; }}", 1), ("2" if CONTROL else "1-2%1", WRITE, 0):
        status, _, err = cluster.call("wait", cluster.detach(f"--array={tasks}", f"--output={SHARED.as_uri()}/out/", "bash", "--", "-c", script))
        if status != wanted:
            cannot_tell(f"the array gave {status}: {err}")
found = {it.name: it.read_text() for it in SHARED.glob("out/a*")}
verdict(sorted(found.values()) == ["0\n", "2\n"], f"`a*` finds {found}")
