#!/usr/bin/env python3
"""Six workers that have been taken over each keep 110 MiB, which is within what one worker is allowed for itself.
Some must be killed if they are one tenant's, whose quota is 32 MiB, and also if they are six tenants' on a node that declares 256 MiB.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("intruder.c"), "-Itests/programs/native")
for tenants, memory, why in (1, "2GiB", "past their allowance"), (6, "256MiB", "the node is full"):
    cluster = Cluster(nodes=1, cpus=1, memory=memory)
    cluster.commands["node0"].append("--single-machine")
    with cluster:
        for at in range(tenants):
            cluster.call("tenant", "add", f"t{at}", "--max-memory", "3MiB")
        jobs = [cluster.detach("--tenant", f"t{at % tenants}", "--checkpoint-every", "never", program, "--", "keep", 110) for at in range(6)]
        until(lambda: len(cluster.family("node0")) == 7, 60) or cannot_tell("the jobs did not all start")
        for at in range(tenants):
            cluster.call("tenant", "set", f"t{at}", "--max-memory", "32MiB")
        # Two that began early would fill the node, and the other four would never be granted their 4 MiB.
        until(lambda: all("ready" in cluster.call("logs", job)[1] for job in jobs), 60) or cannot_tell("the jobs did not all get ready")
        for pid in cluster.family("node0")[1:]:
            with open(f"/proc/{pid}/mem", "r+b") as worker:
                os.pwrite(worker.fileno(), b"\1", 41 << 40)
        if not until(lambda: why in cluster.log("node0"), 40):
            verdict(False, f"the workers of {tenants} tenants kept their memory")
verdict(True, "both times a worker was killed")
