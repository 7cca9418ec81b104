#!/usr/bin/env python3
"""Under a quota, only an array's first tasks may be refused memory for want of knowledge (Q1, Q8; this goes beyond K53).

A tenant has 400 MiB. Each of 200 like tasks allocates 150 MiB, so two fit at once, and the cluster has four CPUs, so four start. The first four work for 20 s.
QUEUE.md says that the first ones may be refused, and that later ones are expected to be as large as those that have ended. Each refused task
ends small, so the next starts in its place and is refused too: the whole array fails in seconds. At most a tenth should fail.
CONTROL=1 gives `--reserve`."""
# Expected to fail.
from queue_common import CONTROL, STEPS, info, must
from rig import Cluster, cannot_tell, verdict

with Cluster(nodes=2, cpus=2) as cluster:
    must(cluster, "tenant", "set", "default", "--max-memory", "400MiB")
    slow = [word for index in range(4) for word in ("if-task", index, "sleep-ms", 20_000)]
    array = cluster.detach("--array", "0-199", *(["--reserve", "160MiB"] if CONTROL else []), STEPS, "--", "hold-mib", 150, *slow)
    if cluster.call("wait", array, limit=160)[0] is None:
        cannot_tell("the array did not end")
    tasks = info(cluster, array)["tasks"]
verdict(tasks["succeeded"] >= 180, f"{tasks['failed']} of 200 tasks failed")
