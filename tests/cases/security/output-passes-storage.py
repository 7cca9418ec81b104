#!/usr/bin/env python3
"""A tenant with 2 MiB of storage runs 40 jobs that each print 900 KiB at the same moment. It must never store more than its limit.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent


def tenant(cluster, name, *quota):
    cluster.call("tenant", "add", name, *quota)
    config = SCRATCH / f"{name}.toml"
    config.write_text(cluster.call("tenant", "token", name, "--config")[1])
    return config


program = build(HERE / "ordinary.c")
with Cluster(nodes=8, heads=3, cpus=0.25, memory="512MiB") as cluster:
    config = tenant(cluster, "small", "--max-storage", "2MiB", "--max-threads", 1)
    moment = int(time.time()) + 8
    # None may print until all are admitted, however long that takes.
    in_the_way = cluster.detach(program, "--", "rest", config=config)
    for _ in range(40):
        cluster.detach("--queue", program, "--", "at", moment, "print", 900, config=config)
    cluster.call("tenant", "set", "small", "--max-threads", 41)[0] == 0 or cannot_tell("the limit was not raised")
    cluster.call("cancel", "--force", in_the_way)
    if not until(lambda: all(it["ended_at"] for it in cluster.listing("jobs")), 90):
        cannot_tell("the jobs did not end")
    stored = next(it["storage_bytes"] for it in cluster.listing("tenant", "list") if it["name"] == "small")
    if stored < 900 << 10:
        cannot_tell("no job has printed")
    verdict(stored <= 2 << 20, f"the tenant stores {stored / (1 << 20):.1f} MiB under a limit of 2 MiB")
