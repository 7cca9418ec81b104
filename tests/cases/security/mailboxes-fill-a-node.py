#!/usr/bin/env python3
# Expected to fail.
"""A tenant with 8 threads and 64 MiB spawns children that each leave a short message for a thread whose inbox is full, and exit.
What the nodes keep of them should count against its quota. Instead each takes 300 KiB of its node, and they fill the cluster.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(pathlib.Path(__file__).resolve().parent / "mailboxes.c")
with Cluster(nodes=2, memory="512MiB") as cluster:
    cluster.call("tenant", "add", "mallory", "--max-threads", 8, "--max-memory", "64MiB")
    cluster.detach("--tenant", "mallory", "-n", 2, "--recovery", "thread", program)
    used = lambda: sum(node["memory_bytes"] for node in cluster.listing("nodes")) >> 20
    until(lambda: used() > 256, 40)
    verdict(used() <= 256, f"a tenant with a quota of 64 MiB takes {used()} MiB of the nodes")
