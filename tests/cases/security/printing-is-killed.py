#!/usr/bin/env python3
"""The 300 threads of a job take 90 MiB of a quota of 96, and each prints 1.5 MiB.
The job must be slowed down until its output is stored, and no worker may be killed for the output that waits.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent


def tenant(cluster, name, *quota):
    cluster.call("tenant", "add", name, *quota)
    config = SCRATCH / f"{name}.toml"
    config.write_text(cluster.call("tenant", "token", name, "--config")[1])
    return config


program = build(HERE / "ordinary.c")
with Cluster(nodes=2, cpus=1) as cluster:
    config = tenant(cluster, "small", "--max-memory", "96MiB")
    job = cluster.detach("-n", 300, program, "--", "sleep", 2, "print", 1500, config=config)
    if cluster.call("wait", job, limit=100)[0] is None:
        cannot_tell("the job did not end")
    kills = [line for node in cluster.nodes for line in cluster.log(node).splitlines() if "its threads will be restored" in line]
    state = cluster.listing("jobs")[0]["state"]
    verdict(state == "succeeded" and not kills, f"the job {state}, and its workers were killed {len(kills)} times" + "".join(f": {it.split(': ', 1)[1]}" for it in kills[:1]))
