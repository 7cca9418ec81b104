#!/usr/bin/env python3
# Expected to fail.
"""A tenant with a quota of 32 MiB starts 100 jobs of one sleeping thread, which is within that quota.
Another tenant should still be able to use the cluster's 912 MiB. Instead each job's worker takes 10 MiB of its node that no quota
counts, both nodes are full, and the other tenant's job is admitted and then never starts.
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

    # Refusing some of these would be a fix.
    started = sum(cluster.call("run", "--detach", program, "--", "rest", config=small)[0] == 0 for _ in range(100))
    time.sleep(3)
    full_mib = sum(node["memory_bytes"] for node in cluster.listing("nodes")) >> 20
    status, _, err = cluster.call(*work, config=other, limit=70)
    outcome = "had not ended after 70 s" if status is None else f"ended with {status} {err.strip()}"
    verdict(status == 0, f"{started} jobs under a quota of 32 MiB take {full_mib} MiB of the nodes; the other tenant's job {outcome}")
