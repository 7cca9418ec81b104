#!/usr/bin/env python3
# Runs alone.
"""One node has 2 CPUs and another 1, and each has 1 GiB. A tenant of weight 1 starts two busy threads of 350 MiB, which go to
the first node. One of weight 2 then starts two like them. They are due 1 and 2 CPUs, which they would have if they changed nodes.
The memory is only 70% full, and one thread could go by way of the disk to make room.

With no move, the tenants would get 2 and 1 CPUs for good. In the control the threads hold 1 MiB."""
from share_rig import *

with Shared([2, 1], {"light": 1, "heavy": 2}, memory="1GiB") as cluster:
    cluster.submit("light", 2, "spin", 1 if CONTROL else 350)
    time.sleep(4)
    cluster.submit("heavy", 2, "spin", 1 if CONTROL else 350)
    time.sleep(12)
    cluster.judge({"light": 1, "heavy": 2})
