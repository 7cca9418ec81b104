#!/usr/bin/env python3
"""A job that cannot start because of its own tenant's quota must not have the cluster's memory kept empty for it (Q7, I13).

A tenant with a quota of 4 threads runs one long job of one thread. It queues a job of 4 threads, which waits for quota, and then one of 3 threads that reserves 70% of the
cluster, which waits behind that. Another tenant of the same weight queues a job that reserves 30% of the cluster, which is within its share.

That job should run at once, since the cluster is empty. It waits for as long as the first tenant's long job lasts, which is for ever if that is suspended.
No job has overtaken any other. CONTROL=1 leaves out the job of 3 threads."""
# Expected to fail.
from queue_common import CONTROL, STEPS, info, must
from rig import Cluster, verdict

with Cluster(nodes=3, cpus=1, memory="1GiB") as cluster:
    must(cluster, "tenant", "add", "first", "--max-threads", 4)
    must(cluster, "tenant", "add", "other")
    node_mib = cluster.listing("nodes")[0]["memory_capacity_bytes"] >> 20
    cluster.detach("--tenant", "first", STEPS, "--", "sleep-ms", 600_000)
    cluster.detach("--tenant", "first", "--queue", "-n", 4, STEPS)
    if not CONTROL:
        cluster.detach("--tenant", "first", "--queue", "-n", 3, "--reserve", f"{node_mib * 7 // 10}MiB", STEPS)
    other = cluster.detach("--tenant", "other", "--queue", "-n", 3, "--reserve", f"{node_mib * 3 // 10}MiB", STEPS)
    status = cluster.call("wait", other, limit=40)[0]
    used = sum(it["memory_bytes"] for it in cluster.listing("nodes")) >> 20
    found = f"with {used} of {3 * node_mib} MiB in use, the other tenant's job has status {status}, {info(cluster, other)['waiting']!r}"
verdict(status == 0, found)
