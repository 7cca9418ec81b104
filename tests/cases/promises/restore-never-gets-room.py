#!/usr/bin/env python3
"""A node dies. Its thread of 200 MiB fits on one of the two others once two small threads are moved, for which there is room.
It must be restored, whichever node is asked first. Chance has a part, so six clusters are tried. PATIENCE_S sets how long each is watched."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *
import collections
from concurrent.futures import ThreadPoolExecutor

program = build(Path(__file__).with_name("work.c"))


def attempt(one_large, five_small):
    """Returns how often the lost thread was offered to each node, or None if it ran again within 50 s."""
    with Cluster(nodes=3, memory="400MiB") as cluster:
        # The threads are put in their places while they are small, by a tenant, whose moves pin nothing.
        cluster.call("tenant", "add", "guest")
        config = cluster.folder / "guest.toml"
        config.write_text(cluster.call("tenant", "token", "guest", "--config")[1])
        plan = {one_large: (1, 160), five_small: (5, 40), "node0": (1, 200)}
        jobs = {node: cluster.detach("-n", ranks, program, "--", "hold", mib, 4, config=config) for node, (ranks, mib) in plan.items()}
        for node, job in jobs.items():
            cluster.call("move", job, "--to", node, config=config)
        until(lambda: sum(cluster.call("logs", job)[1].count("held") for job in jobs.values()) == 7, 60)
        if any(it["node"] != node for node, job in jobs.items() for it in cluster.listing("threads", job)):
            return print("the threads did not stay where they were put")
        cluster.call("health", "--wait")
        cluster.kill("node0")
        began, offered = time.time(), {}

        def runs_again():
            thread = cluster.listing("threads", jobs["node0"])[0]
            if thread["node"] not in ("node0", None):
                offered[thread["epoch"]] = thread["node"]
            return thread["node"] != "node0" and thread["state"] == "running"

        if until(runs_again, int(os.environ.get("PATIENCE_S", 50))):
            return print(f"with the small threads on {five_small}, it ran again after {time.time() - began:.0f} s")
        return dict(collections.Counter(offered.values()))


layouts = (("node1", "node2"), ("node2", "node1")) * 3
for (_, five_small), offered in zip(layouts, list(ThreadPoolExecutor(2).map(lambda layout: attempt(*layout), layouts))):
    if offered is not None:
        verdict(False, f"{five_small} could make room, but the thread is still not restored, and was offered so often: {offered}")
verdict(True, "it was restored wherever the small threads were")
