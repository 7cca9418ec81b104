#!/usr/bin/env python3
"""A tenant with 8 threads and 64 MiB spawns children that each leave a short message for a thread whose inbox is full, and exit. Each takes 300 KiB of its node.
They must not fill the cluster. A job whose receiver is only late must still succeed, and one whose receiver waits for the last child must fail and say why.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(pathlib.Path(__file__).resolve().parent / "mailboxes.c")


def start(cluster, tenant, children, seconds, *quota):
    cluster.call("tenant", "add", tenant, "--max-memory", "64MiB", *quota)
    return cluster.detach("--tenant", tenant, "-n", 2, "--recovery", "thread", program, "--", children, seconds)


with Cluster(nodes=2, memory="512MiB") as cluster, Cluster(nodes=2) as other:
    start(cluster, "mallory", 1 << 40, 1000, "--max-threads", 8)
    late, stuck = start(other, "late", 600, 45), start(other, "stuck", 600, 0)
    used = lambda: sum(node["memory_bytes"] for node in cluster.listing("nodes")) >> 20
    if until(lambda: used() > 256, 40):
        verdict(False, f"a tenant with a quota of 64 MiB takes {used()} MiB of the nodes")
    status, (_, _, why) = other.call("wait", late, limit=180)[0], other.call("wait", stuck, limit=180)
    verdict(used() <= 256 and status == 0 and "--max-memory" in why,
            f"a tenant with a quota of 64 MiB takes {used()} MiB of the nodes, the late job's status is {status}, and the stuck one says {why.strip()!r}")
