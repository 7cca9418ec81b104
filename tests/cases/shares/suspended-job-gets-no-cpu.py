#!/usr/bin/env python3
# Runs alone.
"""Two tenants of equal weight share two nodes of one CPU and 1 GiB. The first runs four ranks of 300 MiB that meet at
barriers. The second then starts four busy threads of 200 MiB, and not all eight fit. Each tenant is due 1 CPU. The four ranks
and two of the threads, half on each node, take 800 MiB of each, and would give both tenants that.

If the first job were suspended whole, it would stay on disk for as long as the other runs, with over half of the memory free.
In the control its threads never meet, so that only some of them are suspended."""
# Expected to fail.
from share_rig import *

with Shared([1, 1], {"first": 1, "second": 1}, memory="1GiB") as cluster:
    cluster.submit("first", 4, "spin" if CONTROL else "steps", 300, 20000)
    time.sleep(6)
    cluster.submit("second", 4, "spin", 200)
    time.sleep(12)
    cluster.judge({"first": 1, "second": 1})
