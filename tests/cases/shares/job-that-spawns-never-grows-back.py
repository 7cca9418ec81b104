#!/usr/bin/env python3
# Runs alone.
"""A job has six ranks that compute for ever, and one that spawns a child each second to print a line. Its tenant has
weight 3, beside one of weight 1, on two nodes of one CPU. One node is drained and undrained. The tenants are then due 1.5 and
0.5 CPUs, which three busy ranks on each node would give.

Instead the six stay on one node for good, and each tenant gets 1 CPU. In the control the seventh rank spawns nothing."""
# Runs alone.
from share_rig import *

with Shared([1, 1], {"heavy": 3, "light": 1}, build_flags=["-DSPAWNS"]) as cluster:
    cluster.submit("heavy", 7, "spin" if CONTROL else "reporter", 1)
    cluster.submit("light", 6, "spin", 1)
    time.sleep(5)
    cluster.must("drain", "node1")
    time.sleep(2)
    cluster.must("undrain", "node1")
    time.sleep(4)
    cluster.judge({"heavy": 1.5, "light": 0.5})
