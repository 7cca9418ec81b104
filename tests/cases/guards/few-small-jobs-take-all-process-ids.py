#!/usr/bin/env python3
# Expected to fail.
# Needs root.
"""One tenant's ordinary use, within its quota, must not stop another tenant's jobs.

A node has 128 CPUs. A tenant runs an array of small tasks of one thread each, and every task takes 129 of the machine's
process ids. So 254 tasks use up Linux's default of 32,768. Here a limit of 1,000 for one user stands in for that, and the tenant's quota is 8 threads.
Another tenant's job then never starts, though the node's CPUs and memory are all but idle.

Cause: `start_process` (node/src/hosting/workers.rs) gives every worker a runner for each CPU of the node, however few threads its job has, and no
quota counts those. CONTROL=1 gives the node 8 CPUs."""
from guards_rig import CONTROL, ORDINARY, tenant
from own_limits import limit_process_ids
from rig import Cluster, build, cannot_tell, until, verdict

program, cluster = build(ORDINARY), Cluster(nodes=1, cpus=8 if CONTROL else 128, memory="4GiB")
cluster.commands["node0"] += ["--single-machine"]
limit_process_ids(cluster, "node0", 1000)
with cluster:
    small, other = tenant(cluster, "small", "--max-threads", 8, "--max-memory", "256MiB"), tenant(cluster, "other")
    if cluster.call("run", program, "--", "say", "hello", config=other, limit=120)[:2] != (0, "hello\n"):
        cannot_tell("the other tenant's job fails even alone")
    array = cluster.detach("--array", "1-8", program, "--", "say", "up", "rest", config=small)
    until(lambda: cluster.call("logs", array, limit=5)[1].count("up") >= 7, 30)
    status, out, err = cluster.call("run", program, "--", "say", "hello", config=other, limit=30)
    verdict((status, out) == (0, "hello\n"), f"beside 8 sleeping threads, the other tenant's job gave {status}: {' '.join(err.split())}")
