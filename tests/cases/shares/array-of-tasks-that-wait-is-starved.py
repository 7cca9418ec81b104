#!/usr/bin/env python3
# Runs alone.
"""A tenant queues 100,000 tasks, each of which waits for 0.7 s, as for a download, and then computes for 0.1 s. Another of equal
weight has six busy threads. On two nodes of one CPU each is due 1 CPU. Sixteen tasks at once, eight on each node, would use that.

Instead only two run at once, and the rest stay queued. The tenants get 0.25 and 1.75 CPUs.
In the control 32 ranks of one job do the same waiting and computing in a loop."""
# Runs alone.
from share_rig import *

with Shared([1, 1], {"array": 1, "long": 1}) as cluster:
    cluster.submit("long", 6, "spin", 1)
    if CONTROL:
        cluster.submit("array", 32, "duty", 0, 100000, 700000)
    else:
        cluster.submit("array", 1, "task", 0, 100, 700, flags=["--array", "0-99999"])
    time.sleep(8)
    print(cluster.call("jobs")[1])
    cluster.judge({"array": 1, "long": 1}, rest="array")
