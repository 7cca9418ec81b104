#!/usr/bin/env python3
# Runs alone.
"""Three tenants of equal weight have two busy threads each, on nodes that offer 1.25 and 0.75 CPUs. The second node is
drained and undrained. Each tenant is then due 0.67 CPUs, which one thread on each node would give it.

Instead all six threads stay on the first node for good, and the second stands empty. Each tenant gets 0.42 CPUs.
The control drains nothing."""
# Runs alone.
from share_rig import *

with Shared([1.25, 0.75], dict.fromkeys(["one", "two", "three"], 1)) as cluster:
    for tenant in cluster.weights:
        cluster.submit(tenant, 2, "spin", 1)
    time.sleep(3)
    if not CONTROL:
        cluster.must("drain", "node1")
        time.sleep(2)
        cluster.must("undrain", "node1")
    time.sleep(4)
    cluster.judge(dict.fromkeys(cluster.weights, 2 / 3))
