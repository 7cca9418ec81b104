#!/usr/bin/env python3
"""As programs/many-short-pthreads, with --cpus: no pthread is refused while many others only need a core to end."""
from stock_rig import Cluster, expect, gcc, verdict

gcc("../programs/many-short-pthreads.c", "many", "-pthread")
with Cluster(nodes=2, cpus=2) as cluster:
    expect(cluster, ["--cpus", 2, "./many"], 0, "5000 30000 0 1023\n", "over 1024 OS threads")
verdict(True, "only those that never end meet the limit")
