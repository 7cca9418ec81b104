#!/usr/bin/env python3
"""Once the size of an array's tasks is known, the queue must start no more than the quota holds (Q1, Q8).

A tenant has 200 MiB. Each task allocates 80 MiB, frees it, and allocates it again, as a script of several commands does. The first two run one at a time, so the size is known, and QUEUE.md then expects
each to grow as large. So two should run at once, and all should succeed. A third starts whenever one has just freed its memory, and some of the tasks are refused memory, with no fault.
CONTROL=1 has each task keep its memory throughout."""
# Expected to fail.
from queue_common import CONTROL, STEPS, info, must
from rig import Cluster, cannot_tell, verdict

with Cluster(nodes=2, cpus=8, memory="1GiB") as cluster:
    must(cluster, "tenant", "set", "default", "--max-memory", "200MiB", "--max-threads", 1)
    phase = ["sleep-ms", 700] * 2 if CONTROL else ["sleep-ms", 700, "hold-mib", 0, "sleep-ms", 700, "hold-mib", 80]
    array = cluster.detach("--array", "0-39", STEPS, "--", "hold-mib", 80, *phase * 2, "sleep-ms", 700)
    must(cluster, "wait", f"{array}_1")
    must(cluster, "tenant", "set", "default", "--max-threads", "unlimited")
    if cluster.call("wait", array, limit=160)[0] is None:
        cannot_tell("the array did not end")
    tasks, errors = info(cluster, array)["tasks"], cluster.call("logs", array)[2].splitlines()
verdict(tasks["succeeded"] == 40, f"{tasks['failed']} of 40 tasks failed: {errors[:1]}")
