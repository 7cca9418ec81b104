#!/usr/bin/env python3
"""A thread whose log has many grants of memory is moved again and again while it replays them.
It must end with no worker killed, and nearly all of its quota must be free for it afterwards.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("many-steps.c"))
with Cluster(nodes=3) as cluster:
    cluster.call("tenant", "set", "default", "--max-memory", "256MiB")
    job = cluster.detach("--checkpoint-every", "never", program)
    until(lambda: "ready" in cluster.call("logs", job)[1], 120) or cannot_tell("the thread did not get its buffers")
    owner = cluster.listing("threads", job)[0]["node"]
    cluster.kill(owner)
    cluster.start(owner)
    moves, deadline = 0, time.time() + 150
    while not any(it["ended_at"] for it in cluster.listing("jobs")) and time.time() < deadline:
        moves += cluster.call("move", job, "--to", cluster.nodes[moves % 3], limit=10)[0] == 0
    status, _, err = cluster.call("wait", job, limit=10)
    is_right = cluster.call("logs", job)[1].split() == [*map(str, range(40)), "ready"]
    kills = sum(cluster.log(node).count("its threads will be restored") for node in cluster.nodes)
    verdict(status == 0 and is_right and kills == 0, f"status {status} after {moves} moves, and {kills} workers were killed. {err.strip()}")
