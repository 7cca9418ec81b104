#!/usr/bin/env python3
"""A thread unmaps 30,000 pages, more than its worker has mappings to spare for. Each must fault, also after a checkpoint and a move, until it is mapped again."""
import platform
from pathlib import Path

from rig import Cluster, build, skip, until, verdict

if [int(part) for part in platform.release().split("-")[0].split(".")[:2]] < [6, 15]:
    skip("it needs Linux 6.15")
program = build(Path(__file__).with_name("aimed.c"))
with Cluster(nodes=3, cpus=1) as cluster:
    job = cluster.detach(program, "--", "holes")
    until(lambda: cluster.call("logs", job)[1], 60)
    cluster.call("drain", *[thread["node"] for thread in cluster.listing("threads", job)])
    status, out = cluster.call("wait", job, limit=120)[0], cluster.call("logs", job)[1]
verdict((status, out) == (0, "30000 fault, and 30000 are kept\n" * 2 + "0 fault, and 30000 are kept\n"), f"status {status}, and {out!r}")
