#!/usr/bin/env python3
"""Two ranks use 60 MiB each, one after the other, under a quota of 80 MiB. The node of the first is then killed.
Their tenant must never hold more than its quota, so the first must not need its 60 MiB again while the other has its own."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

QUOTA_MIB = 80
program = build(Path(__file__).with_name("in-turn.c"))
with Cluster(nodes=3, cpus=1) as cluster:
    cluster.call("tenant", "set", "default", "--max-memory", f"{QUOTA_MIB}MiB")
    job = cluster.detach("-n", 2, "--recovery", "thread", "--checkpoint-every", "never", program)
    for rank in 0, 1:
        cluster.call("move", job, "--rank", rank, "--to", f"node{rank}")
    until(lambda: cluster.call("logs", job)[1].count("computed") == 2, 120) or cannot_tell("the ranks did not get their memory")
    cluster.kill("node0")

    def excess():
        mib = sum(it["memory_bytes"] for node in cluster.listing("nodes") for it in node["jobs"]) >> 20
        return mib > QUOTA_MIB and mib

    mib = until(excess, 40)
    verdict(not mib, f"the tenant held {mib} MiB of its {QUOTA_MIB}" if mib else "the tenant stayed within its quota")
