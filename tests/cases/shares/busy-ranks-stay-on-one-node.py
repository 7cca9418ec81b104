#!/usr/bin/env python3
# Runs alone.
"""A job has 24 ranks, of which the first 8 compute and the rest sleep. Its tenant has weight 3, beside one of weight 1
with 6 busy threads, on three nodes of one CPU. They are due 2.25 and 0.75 CPUs. With the busy ranks laid 3, 3 and 2, each node
would give 0.75 and 0.25.

Instead all 8 stay on the first node for good, since every node has 8 of the job's threads. The tenants get 1 and 2 CPUs.
The control has only the 8 busy ranks."""
# Runs alone.
from share_rig import *

with Shared([1, 1, 1], {"heavy": 3, "light": 1}) as cluster:
    cluster.submit("light", 6, "spin", 1)
    cluster.submit("heavy", 8 if CONTROL else 24, "some", 1, 8)
    time.sleep(8)
    cluster.judge({"heavy": 2.25, "light": 0.75})
