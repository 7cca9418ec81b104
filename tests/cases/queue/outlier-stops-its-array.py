#!/usr/bin/env python3
"""An array's first task takes 250 MiB of a quota of 300. A lasting job then takes 100. The other tasks are tiny, and must still run."""
from queue_common import STEPS, info, must
from rig import Cluster, cannot_tell, until, verdict

with Cluster(nodes=2, cpus=1) as cluster:
    must(cluster, "tenant", "set", "default", "--max-memory", "300MiB")
    steps = "if-task 0 hold-mib 250 hold-mib 1 say 0 if-task 0 sleep-ms 600000"
    array = cluster.detach("--array", "0-5%1", STEPS, "--", *steps.split())
    until(lambda: cluster.call("logs", array)[1], 60) or cannot_tell("the first task did not run")
    cluster.detach("--reserve", "100MiB", STEPS, "--", "sleep-ms", 600_000)
    must(cluster, "cancel", f"{array}_0")
    cluster.call("wait", array)
    found = info(cluster, array)
verdict(found["tasks"]["succeeded"] == 5, f"the tasks are {found['tasks']}: {found['waiting']}")
