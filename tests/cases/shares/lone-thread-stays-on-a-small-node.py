#!/usr/bin/env python3
# Runs alone.
"""One node offers a quarter of a CPU, and another two. A tenant of weight 12 has three busy
threads, and one of weight 1 starts a single thread, which goes to the small node. The first weight is then set to 1, and the lone
thread is due a whole CPU. It would have that on the large node, with one of the three on the small one.

Instead it stays where it is for good, with 0.25 CPUs. In the control the weights are equal from the start."""
# Runs alone.
from share_rig import *

with Shared([0.25, 2], {"lone": 1, "three": 1 if CONTROL else 3}) as cluster:
    cluster.submit("three", 3, "spin", 1)
    time.sleep(2)
    cluster.must("tenant", "set", "three", "--weight", 1 if CONTROL else 12)
    time.sleep(4)
    cluster.submit("lone", 1, "spin", 1)
    time.sleep(6)
    cluster.must("tenant", "set", "three", "--weight", 1)
    time.sleep(5)
    cluster.judge({"lone": 1})
