#!/usr/bin/env python3
"""An array in which a task has failed must exit with that task's status, even if the rest are then cancelled (Q9).

Task 0 of three exits with 7, and the user cancels the array. QUEUE.md says that `wait` gives "the highest status of those that failed, or
else 130", so it should give 7. It gives 130 and names no failure. CONTROL=1 cancels the two other tasks by name."""
# Expected to fail.
from queue_common import CONTROL, STEPS, info, must
from rig import Cluster, verdict

with Cluster(nodes=2, cpus=2) as cluster:
    array = cluster.detach("--array", "0-2", STEPS, "--", "if-task", 0, "exit", 7, "sleep-ms", 600_000)
    cluster.call("wait", f"{array}_0")
    must(cluster, "cancel", *([f"{array}_1", f"{array}_2"] if CONTROL else [array]))
    status, _, err = cluster.call("wait", array)
    found = f"status {status}, {err.strip()!r}, with {info(cluster, array)['tasks']}"
verdict(status == 7, found)
