#!/usr/bin/env python3
"""Tasks that keep well within their `--reserve` must not fail for want of quota (Q5, S1).

A tenant has 800 MiB, and follows QUEUE.md's advice to give `--reserve` to an array. Each task has two ranks that reserve 200 MiB each, and one sends the other
a message of 30 MB, so a task uses under a quarter of what it holds. All should succeed. Most fail with 125, "there is no room for a message".
CONTROL=1 leaves out `--reserve`."""
# Expected to fail.
from queue_common import CONTROL, STEPS, must
from rig import Cluster, verdict

with Cluster(nodes=2, cpus=4) as cluster:
    must(cluster, "tenant", "set", "default", "--max-memory", "800MiB")
    array = cluster.detach("--array", "0-7", "-n", 2, *([] if CONTROL else ["--reserve", "200MiB"]), STEPS, "--", "sleep-ms", 500, "pass-kib", 30_000)
    status, _, err = cluster.call("wait", array, limit=150)
    statuses = [it["exit_status"] for it in cluster.listing("jobs", array)]
verdict(status == 0, f"the tasks ended with {statuses}: {err.strip().splitlines()[-1:]}")
