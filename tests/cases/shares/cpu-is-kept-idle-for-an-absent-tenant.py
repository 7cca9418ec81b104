#!/usr/bin/env python3
# Runs alone.
"""One node has 2 CPUs and 1 GiB, most of which an idle tenant's sleeping threads hold. Another has 1 CPU and 4 GiB. Two tenants
of equal weight compute. One has three threads of 200 MiB, which fit only on the second node. The other has six small threads, four
of them on the first node. It is due 1.5 CPUs, and needs no move for that: no other thread there wants any CPU.

Instead the first node keeps over 1 CPU idle for the tenant that is not there, and not for the documented 10 s but for good.
The tenant with small threads gets under 1 CPU. In the control the other tenant has five threads."""
# Runs alone.
from share_rig import *

with Shared([2, 1], {"idle": 1, "large": 1, "small": 1}, memory=["1GiB", "4GiB"]) as cluster:
    cluster.submit("idle", 2, "some", 410, 0)
    time.sleep(3)
    cluster.submit("large", 5 if CONTROL else 3, "spin", 200)
    cluster.submit("small", 6, "spin", 1)
    time.sleep(12)
    window = cluster.window({"small": 1.5})
    # It may have more, since the large tenant cannot use its share.
    window.got["small"] = min(window.got["small"], window.owed()["small"])
    verdict(*window.judge())
