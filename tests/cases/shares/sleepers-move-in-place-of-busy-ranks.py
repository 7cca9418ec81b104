#!/usr/bin/env python3
# Runs alone.
"""A job has 48 ranks, of which the first 5 compute and the rest sleep. Its tenant has weight 3, beside one of weight 1
with 6 busy threads, on three nodes of one CPU. They are due 2.25 and 0.75 CPUs. With a busy rank on each node, each
would give 0.75 and 0.25.

All 5 start on the first node, among 11 that sleep. So it matters which of its threads are moved.
The control has only the 5 busy ranks."""
# Runs alone.
from share_rig import *

with Shared([1, 1, 1], {"heavy": 3, "light": 1}) as cluster:
    cluster.submit("light", 6, "spin", 1)
    cluster.submit("heavy", 5 if CONTROL else 48, "some", 1, 5)
    time.sleep(8)
    cluster.judge({"heavy": 2.25, "light": 0.75})
