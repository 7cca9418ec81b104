#!/usr/bin/env python3
# Runs alone.
"""One node has 2 CPUs and 1 GiB, and another 1 CPU and 4 GiB. An idle tenant's two threads of 410 MiB sleep on the first. Two
tenants of equal weight then compute, one with three threads of 200 MiB and one with six small ones. Each is due 1.5 CPUs. If one
sleeper went to the second node, which has 3 GiB free, two of the large threads would fit on the first and get that.

Instead the large threads are evicted to the second node and never come back. Their tenant gets under 1 CPU, and so does the other.
In the control the sleepers hold 1 MiB."""
# Runs alone.
from share_rig import *

with Shared([2, 1], {"idle": 1, "large": 1, "small": 1}, memory=["1GiB", "4GiB"]) as cluster:
    cluster.submit("idle", 2, "some", 1 if CONTROL else 410, 0)
    time.sleep(3)
    cluster.submit("large", 3, "spin", 200)
    cluster.submit("small", 6, "spin", 1)
    time.sleep(12)
    cluster.judge({"large": 1.5, "small": 1.5})
