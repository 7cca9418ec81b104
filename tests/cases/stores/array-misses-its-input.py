#!/usr/bin/env python3
"""An array that waits for another job names an input that is not there when it starts. All its tasks must fail, and say so."""
from stores_rig import SHARED, Cluster, about, allowing, verdict

with allowing(Cluster()) as cluster:
    first = cluster.detach("sleep", "--", 1)
    array = cluster.detach("--after", first, "--array", "0-3%1", "--input", (SHARED / "absent").as_uri(), "cat", "--", "absent")
    status, _, err = cluster.call("wait", array, limit=30)
    found = about(cluster, array)
verdict(status == 125 and "does not exist" in err, f"status {status}, {err!r}, {found['tasks']}, waiting: {found['waiting']}")
