#!/usr/bin/env python3
"""P4, and a steady load must come to rest. As full-nodes-never-swap-threads.py, on nodes of 0.3 and 0.1 CPUs that each hold two threads.
But the light tenant has two more threads, which wait on disk. The heavy one is due 0.3 CPUs, so it must get onto the first node.
CONTROL=1 leaves those threads suspended by their user."""
# Expected to fail.
# Runs alone.
from share_rig import *

RESERVE = ["--reserve", "76MiB"]


def try_a_cluster():
    with Shared([0.3, 0.1], {"light": 1, "heavy": 3}, memory="256MiB") as cluster:
        cluster.must("drain", "node1")
        waiters = [cluster.submit("light", 1, "spin", 75, flags=RESERVE) for _ in range(2)]
        time.sleep(3)
        for job in waiters:
            cluster.must("suspend", job)
        for _ in range(2):  # They sleep for 12 s first, so that they stay where they are.
            cluster.submit("light", 1, "task", 75, 10**7, 12000, flags=RESERVE)
        time.sleep(10)
        cluster.must("undrain", "node1")
        heavy = cluster.submit("heavy", 2, "spin", 75, flags=RESERVE)
        if not until(lambda: cluster.places(heavy) == {"node1": 2}, 30):
            missed("the heavy tenant did not start on the small node")
        for job in [] if CONTROL else waiters:
            cluster.must("resume", job)
        has_moved = until(lambda: "node0" in cluster.places(heavy), 55)
        orders = sum(it["tenant"] == "heavy" for it in cluster.listing("decisions"))
        got = cluster.measure(seconds=5)
        if not has_moved or (orders >= 3 and "any-orders" not in sys.argv):
            verdict(False, f"after {orders} orders the heavy tenant is on {cluster.places(heavy)}, and gets {got['heavy']:.2f} of 0.30 CPUs")


for _ in range(1 if CONTROL else 4):  # If the room were not kept, the move would still win it in one run of three.
    try_a_cluster()
verdict(True, "the heavy tenant got onto the large node")
