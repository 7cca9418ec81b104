#!/usr/bin/env python3
"""Each task of an array publishes `result.txt`. Task 2 fails, and its user runs just that one again, as `help jobs` suggests.

Clashing names get suffixes, so the folder should end with all four results (D6). But task 2 is now the first of its array to
succeed. It takes the plain name, and silently replaces another task's result. CONTROL=1 has no task fail.
"""
# Expected to fail.
from rig import Cluster, verdict
from store_rig import CONTROL, SHARED, allowing

with allowing(Cluster()) as cluster:
    for indices, failing in [("0-3", -1)] if CONTROL else [("0-3", 2), ("2", -1)]:
        status = cluster.call("run", f"--array={indices}", f"--output={SHARED.as_uri()}/out", "bash", "--", "-c",
                              f"(( TIDEWATER_INDEX != {failing} )) && echo $TIDEWATER_INDEX > result.txt")[0]
results = {path.name: int(path.read_text()) for path in SHARED.glob("out/*")}
verdict((status, sorted(results.values())) == (0, [0, 1, 2, 3]), f"the last run gave {status}, and the folder has {results}")
