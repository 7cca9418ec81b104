#!/usr/bin/env python3
# Runs alone.
"""The load of lone-thread-stalls-a-coupled-job.py, judged by where its threads come to rest. The lone thread must have a node to
itself, with three of the six ranks on each of the others, and then nothing may move. Two moves give that, and five are allowed.
In the control the ranks hold 1 MiB."""
from share_rig import *

with Shared([1, 1, 1], {"coupled": 1, "lone": 1}, node_flags=["--link", "1Gbit"]) as cluster:
    coupled = cluster.submit("coupled", 6, "steps", 1 if CONTROL else 450, 20000)
    time.sleep(5)
    lone = cluster.submit("lone", 1, "spin", 1)
    last, since = None, time.time()

    def has_come_to_rest():
        global last, since
        ranks, thread = cluster.places(coupled), cluster.places(lone)
        if (ranks, thread) != last:
            last, since = (ranks, thread), time.time()
        is_right = list(ranks.values()) == [3, 3] and {*ranks, *thread} == set(cluster.nodes)
        return is_right and time.time() > since + 20

    has_rested = until(has_come_to_rest, 120)
    print(cluster.call("decisions")[1])
    moves = sum(it["threads"] for it in cluster.listing("decisions"))
    verdict(has_rested and moves <= 5, f"after {moves} moves the ranks are on {last[0]}, and the lone thread is on {last[1]}")
