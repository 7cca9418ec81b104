#!/usr/bin/env python3
"""A job that waits for memory must not be starved by its tenant's later array (Q7, M9).

A job starts on an empty cluster, prepares for 8 s, and then allocates 300 MiB of the cluster's 900. Meanwhile its tenant has submitted a long array of tasks that each hold 50 MiB for 3 s.
The earlier job should get its memory once the tasks that it found running have ended, or after a turn of a minute. The queue gives all that they free to new tasks, so it waits until the
whole array is done. CONTROL=1 gives the array only 60 tasks."""
# Expected to fail.
from queue_common import CONTROL, STEPS, info
from rig import Cluster, verdict

with Cluster(nodes=2, cpus=8, memory="512MiB") as cluster:
    job = cluster.detach("--queue", STEPS, "--", "sleep-ms", 8000, "hold-mib", 300)
    stagger = [word for index in range(14) for word in ("if-task", index, "sleep-ms", 220 * index)]
    array = cluster.detach("--array", f"0-{59 if CONTROL else 99_999}%14", "--reserve", "52MiB", STEPS, "--", "hold-mib", 50, *stagger, "sleep-ms", 3000)
    status = cluster.call("wait", job, limit=150)[0]
    found = f"status {status} after {info(cluster, array)['tasks']['succeeded']} later tasks have come and gone: {info(cluster, job)['waiting']!r}"
verdict(status == 0, found)
