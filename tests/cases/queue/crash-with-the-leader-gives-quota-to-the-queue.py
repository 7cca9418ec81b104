#!/usr/bin/env python3
"""A job keeps its quota through a crash (CHANGELOG), also if the machine that crashes has the leader too.

As crash-gives-a-jobs-quota-to-the-queue.py, but the leader dies with the node, within 5 s of the allocation. CONTROL=1 kills only the node."""
from queue_common import CONTROL, STEPS, info, must
from rig import Cluster, cannot_tell, until, verdict

with Cluster(nodes=3, cpus=1, memory="1GiB") as cluster:
    must(cluster, "tenant", "set", "default", "--max-memory", "300MiB")
    first = cluster.detach(STEPS, "--", "sleep-ms", 1500, "hold-mib", 200, "sleep-ms", 6000, "say", 0)
    until(lambda: info(cluster, first)["memory_bytes"] >= 200 << 20, 30)
    second = cluster.detach("--queue", "--reserve", "200MiB", STEPS, "--", "hold-mib", 190, "sleep-ms", 15_000)
    if [info(cluster, it)["state"] for it in (first, second)] != ["running", "waiting"]:
        cannot_tell("the second job did not wait for the first")
    machine = [cluster.listing("threads", first)[0]["node"], *([] if CONTROL else ["head0"])]
    cluster.kill(*machine)
    cluster.start(*machine)
    statuses = [cluster.call("wait", it, limit=150)[0] for it in (first, second)]
    found = f"the jobs ended with {statuses}: {cluster.call('logs', first)[2].strip()!r}"
verdict(statuses == [0, 0], found)
