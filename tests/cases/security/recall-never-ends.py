#!/usr/bin/env python3
"""One tenant's worker tells its node that a child has exited, and keeps that child alive. Then the tenant asks for more than its quota.
That must concern no other tenant, whose requests must be answered even if they need a recall of quota. Nor may it block a drain.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent


def tenant(cluster, name, *quota):
    cluster.call("tenant", "add", name, *quota)
    config = SCRATCH / f"{name}.toml"
    config.write_text(cluster.call("tenant", "token", name, "--config")[1])
    return config


ordinary, intruder = build(HERE / "ordinary.c"), build(HERE / "intruder.c", "-Itests/programs/native")
with Cluster(nodes=2) as cluster:
    mallory = tenant(cluster, "mallory", "--max-threads", 64, "--max-memory", "64MiB", "--max-storage", "16MiB")
    other = tenant(cluster, "other", "--max-memory", "64MiB")
    # The child must be born beside its parent.
    cluster.call("drain", "node1")
    if "--control" not in sys.argv:
        attack = cluster.detach(intruder, "--", "undead", config=mallory)
        until(lambda: "asking" in cluster.call("logs", attack)[1], 20)
        time.sleep(1)

    # This job frees its 56 MiB at once, and its node keeps the lease until it is recalled.
    first = cluster.detach(ordinary, "--", "borrow", 56, "rest", config=other)
    if not until(lambda: "granted" in cluster.call("logs", first)[1], 20):
        cannot_tell("the other tenant's first job did not run")
    within = cluster.call("run", "-n", 60, ordinary, config=other, limit=45)[0]
    past = cluster.call("run", ordinary, "--", "take", 100, config=other, limit=45)[0]
    cluster.call("undrain", "node1")
    drained = cluster.call("drain", "node0", limit=45)[0]
    said = lambda status: "hung for 45 s" if status is None else f"ended with {status}"
    verdict((within, past, drained) == (0, 3, 0),
            f"the other tenant's job of 18 MiB {said(within)}, its allocation past the quota {said(past)}, and a drain {said(drained)}")
