#!/usr/bin/env python3
"""A tenant with a quota of 32 MiB submits 100 jobs of one sleeping thread, whose charges are within that quota.
Each job's worker takes 10 MiB of its node, so most must be refused, and another tenant must still be able to use the cluster's 912 MiB.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent


def tenant(cluster, name, *quota):
    cluster.call("tenant", "add", name, *quota)
    config = SCRATCH / f"{name}.toml"
    config.write_text(cluster.call("tenant", "token", name, "--config")[1])
    return config


program = build(HERE / "ordinary.c")
with Cluster(nodes=2, memory="512MiB") as cluster:
    small = tenant(cluster, "small", "--max-threads", 100, "--max-memory", "32MiB", "--max-storage", "16MiB")
    other = tenant(cluster, "other", "--max-memory", "256MiB")
    work = ["run", program, "--", "take", 100]
    if cluster.call(*work, config=other)[0] != 0:
        cannot_tell("the other tenant's job fails even alone")

    started = sum(cluster.call("run", "--detach", program, "--", "rest", config=small)[0] == 0 for _ in range(100))
    time.sleep(3)
    full_mib = sum(node["memory_bytes"] for node in cluster.listing("nodes")) >> 20
    status, _, err = cluster.call(*work, config=other, limit=70)
    outcome = "had not ended after 70 s" if status is None else f"ended with {status} {err.strip()}"
    verdict(status == 0 and started > 0, f"{started} jobs under a quota of 32 MiB take {full_mib} MiB of the nodes; the other tenant's job {outcome}")
