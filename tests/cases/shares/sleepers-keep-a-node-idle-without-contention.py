#!/usr/bin/env python3
"""P4: idle share is lent out. Three like nodes each hold two threads. One tenant's sleepers fill two of them, and two busy threads of
another share the third. They are due a node each, which one exchange by way of the disk would give. CONTROL=1 adds a third tenant's
tiny busy threads, so that the cluster counts as contended."""
# Expected to fail.
# Runs alone.
from share_rig import *

with Shared([0.2] * 3, {"sleepy": 1, "busy": 8, "tiny": 1}, memory="256MiB") as cluster:
    cluster.must("drain", "node2")
    cluster.submit("sleepy", 4, "some", 75, 0, flags=["--reserve", "76MiB"])
    time.sleep(10)
    cluster.must("undrain", "node2")
    busy = cluster.submit("busy", 2, "spin", 75, flags=["--reserve", "76MiB"])
    if not until(lambda: cluster.places(busy) == {"node2": 2}, 30):
        missed("the busy threads did not start on one node")
    if CONTROL:
        cluster.submit("tiny", 3, "spin", 0)
    has_spread = until(lambda: len(cluster.places(busy).keys() - {"none"}) == 2, 120)
    got = cluster.measure(seconds=10)
    verdict(has_spread, f"the busy threads are on {cluster.places(busy)}, and get {got['busy']:.2f} of 0.40 CPUs")
