#!/usr/bin/env python3
"""One job's restored threads hold nearly twice their tenant's quota, while another job keeps asking for memory that its node has leased already.
The node must never charge the tenant more than twice its quota.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("beside-replays.c"))
cluster = Cluster(nodes=1, cpus=1)
cluster.commands["node0"].append("--single-machine")
with cluster:
    def start(ranks):
        job = cluster.detach("-n", ranks, "--recovery", "thread", "--checkpoint-every", "never", program)
        until(lambda: "ready" in cluster.call("logs", job)[1], 120) or cannot_tell("a job did not get its buffers")
        return job

    cluster.call("tenant", "set", "default", "--max-memory", "64MiB")
    start(2)
    workers = cluster.family("node0")[1:]
    other = start(1)
    for pid in workers:
        os.kill(pid, signal.SIGKILL)
    most_mib, deadline = 0, time.time() + 10
    while time.time() < deadline:
        most_mib = max([most_mib, *(node["memory_bytes"] >> 20 for node in cluster.listing("nodes"))])
    before = cluster.call("logs", other)[1]
    goes_on = until(lambda: cluster.call("logs", other)[1] != before, 120)
    verdict(most_mib <= 128 and goes_on, f"the node charged up to {most_mib} MiB under a quota of 64, and the other job {'went on' if goes_on else 'is stuck'}")
