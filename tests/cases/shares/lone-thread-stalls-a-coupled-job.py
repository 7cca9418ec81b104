#!/usr/bin/env python3
# Runs alone.
"""Two tenants of equal weight share three nodes of one CPU, with links of 1 Gbit/s. One runs six ranks of 450 MiB that meet
at a barrier every 20 ms. The other then starts one busy thread. They are due 2 and 1 CPUs. Moving two ranks, once, takes about 8 s
and gives them that: three ranks on each of two nodes, and the lone thread on the third.

Those moves are made, but the coupled job can still be over a tenth short. In the control the ranks hold 1 MiB."""
# Expected to fail.
from share_rig import *

with Shared([1, 1, 1], {"coupled": 1, "lone": 1}, node_flags=["--link", "1Gbit"]) as cluster:
    cluster.submit("coupled", 6, "steps", 1 if CONTROL else 450, 20000)
    time.sleep(5)
    cluster.submit("lone", 1, "spin", 1)
    time.sleep(15)
    cluster.judge({"coupled": 2, "lone": 1})
