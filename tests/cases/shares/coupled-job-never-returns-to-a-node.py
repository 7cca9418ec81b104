#!/usr/bin/env python3
# Runs alone.
"""Six ranks of 250 MiB, which meet at a barrier every 50 ms, start while one of three nodes is drained. The nodes have
one CPU each and links of 1 Gbit/s. The tenant has weight 9, beside one of weight 1. The node is undrained, and the job is then due
2.7 CPUs. Moving two ranks, once, takes about 4 s and leaves two on each node, which gives it that.

Instead no rank ever moves, and it has under 2 CPUs for as long as it runs. The light tenant has 1 CPU for its 0.3, but is not
judged, since it also takes the gaps at the barriers. In the control the ranks hold 1 MiB."""
# Runs alone.
from share_rig import *

with Shared([1, 1, 1], {"coupled": 9, "light": 1}, node_flags=["--link", "1Gbit"]) as cluster:
    cluster.must("drain", "node2")
    cluster.submit("coupled", 6, "steps", 1 if CONTROL else 250, 50000)
    cluster.submit("light", 6, "spin", 1)
    time.sleep(6)
    cluster.must("undrain", "node2")
    time.sleep(10)
    cluster.judge({"coupled": 2.7})
