#!/usr/bin/env python3
"""Ten threads each write a log of 29 MiB, which is within their bound. One of their holders declares only 256 MiB.
It must never hold more than that, and the job must still end after its node has crashed.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("long-logs-restore.c"))
cluster = Cluster(nodes=2, cpus=2, memory="4GiB")
cluster.commands["node1"][-1] = "256MiB"  # Too small to run one of these threads.
with cluster:
    job = cluster.detach("-n", 10, "--checkpoint-every", "never", program)
    until(lambda: cluster.call("logs", job)[1].count("ready") == 10, 150) or cannot_tell("the ranks were not ready in time")
    cluster.kill("node0")
    cluster.start("node0")
    status = cluster.call("wait", job, limit=120)[0]
    lines = Path(f"/proc/{cluster.running['node1'].pid}/status").read_text().splitlines()
    most_mib = next(int(line.split()[1]) >> 10 for line in lines if line.startswith("VmHWM"))
    verdict(most_mib <= 256 and status == 0, f"the holder had up to {most_mib} MiB, and the job's status is {status}")
