#!/usr/bin/env python3
"""One rank sends another one byte on each of 200,000 ports, and few are ever unread. Their worker must stay small, or be charged.
Otherwise enough ports would get it killed.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("ports-between-threads.c"))
cluster = Cluster(nodes=1, cpus=1)
cluster.commands["node0"].append("--single-machine")
with cluster:
    job = cluster.detach("-n", 2, "--recovery", "thread", program, "--", 200_000)

    def uncharged_mib():
        pages = sum(int(Path(f"/proc/{pid}/statm").read_text().split()[1]) for pid in cluster.family("node0")[1:])
        return (pages * 4096 - cluster.listing("tenant", "list")[0]["memory_bytes"]) >> 20

    until(lambda: uncharged_mib() > 64 or "done" in cluster.call("logs", job)[1], 60) or cannot_tell("the job is too slow here")
    mib = uncharged_mib()
    verdict(mib <= 64, f"the worker holds {mib} MiB more than its tenant is charged")
