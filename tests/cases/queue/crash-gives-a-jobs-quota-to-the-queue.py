#!/usr/bin/env python3
"""The crash of one node must not cost a running job the quota that it had been granted (F1, F9, I13).

A tenant has 300 MiB. Its job prepares for 2 s, allocates 200 MiB and computes. A second job, with `--queue --reserve 200MiB`, rightly waits for it. The first job's
node is killed. That job should start again elsewhere and succeed, and the second should follow. Instead the queue starts the second at once, and the first is refused
the memory that it had, and fails. CONTROL=1 leaves out the crash."""
# Expected to fail.
import time

from queue_common import CONTROL, STEPS, info, must
from rig import Cluster, cannot_tell, until, verdict

with Cluster(nodes=3, cpus=1, memory="1GiB") as cluster:
    must(cluster, "tenant", "set", "default", "--max-memory", "300MiB")
    first = cluster.detach(STEPS, "--", "sleep-ms", 2000, "hold-mib", 200, "spin", 20_000, "say", 0)
    until(lambda: info(cluster, first)["memory_bytes"] >= 200 << 20, 30)
    second = cluster.detach("--queue", "--reserve", "200MiB", STEPS, "--", "hold-mib", 190, "sleep-ms", 15_000)
    time.sleep(1)
    if [info(cluster, it)["state"] for it in (first, second)] != ["running", "waiting"]:
        cannot_tell("the second job did not wait for the first")
    if not CONTROL:
        cluster.kill(cluster.listing("threads", first)[0]["node"])
    statuses = [cluster.call("wait", it, limit=150)[0] for it in (first, second)]
    found = f"the jobs ended with {statuses}: {cluster.call('logs', first)[2].strip()!r}"
verdict(statuses == [0, 0], found)
