#!/usr/bin/env python3
# Runs alone.
"""The 24 small ranks of a job that recovers as a whole each write megabytes of log between two rounds.
No node may hold more than the 256 MiB that it declares, and the job must succeed.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("logging-ring.c"))
with Cluster(nodes=2, cpus=2, memory="256MiB") as cluster:
    job = cluster.detach("-n", 24, "--recovery", "job", "--checkpoint-every", "never", program)

    def most_mib():
        lines = [line for node in cluster.nodes for line in Path(f"/proc/{cluster.running[node].pid}/status").read_text().splitlines()]
        return max(int(line.split()[1]) >> 10 for line in lines if line.startswith("VmHWM"))

    until(lambda: most_mib() > 256 or cluster.listing("jobs")[0]["ended_at"], 90)
    verdict(most_mib() <= 256 and cluster.listing("jobs")[0]["state"] == "succeeded", f"a node had up to {most_mib()} MiB, and the job is {cluster.listing('jobs')[0]['state']}")
