#!/usr/bin/env python3
"""Six ranks take turns at one buffer of 50 MiB under a quota of 64 MiB, and each checkpoints while it has the buffer.
After a crash their tenant must still be within its quota, and the job must end.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("turns.c"))
with Cluster(nodes=2) as cluster:
    cluster.call("tenant", "set", "default", "--max-memory", "64MiB")
    job = cluster.detach("-n", 6, "--recovery", "thread", program, "--", 50)
    until(lambda: "all have had their turn" in cluster.call("logs", job)[1], 60) or cannot_tell("the ranks did not all get their buffer")
    cluster.kill(*cluster.nodes)
    cluster.start(*cluster.nodes)
    most_mib, deadline = 0, time.time() + 60
    while most_mib <= 64 and not any(it["ended_at"] for it in cluster.listing("jobs")) and time.time() < deadline:
        most_mib = max([most_mib, *(it["memory_bytes"] >> 20 for it in cluster.listing("tenant", "list"))])
    status = cluster.call("wait", job, limit=10)[0]
    verdict(most_mib <= 64 and status == 0, f"the tenant held up to {most_mib} MiB of 64, and the job's status is {status}")
