#!/usr/bin/env python3
"""A job allocates 200 MiB and frees it, over and over, and its tenant's quota is then lowered to 16 MiB.
Its next allocations must be refused, whatever its node had leased before.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent


def tenant(cluster, name, *quota):
    cluster.call("tenant", "add", name, *quota)
    config = SCRATCH / f"{name}.toml"
    config.write_text(cluster.call("tenant", "token", name, "--config")[1])
    return config


program = build(HERE / "ordinary.c")
with Cluster(nodes=2) as cluster:
    config = tenant(cluster, "small", "--max-memory", "512MiB")
    job = cluster.detach(program, "--", "churn", 200, config=config)
    answers = lambda: cluster.call("logs", job)[1].split()
    if not until(lambda: "granted" in answers(), 30):
        cannot_tell("the job got no memory even within its quota")

    cluster.call("tenant", "set", "small", "--max-memory", "16MiB")
    time.sleep(10)
    earlier = len(answers())
    time.sleep(10)
    later = answers()[earlier:]
    if not later:
        cannot_tell("the job has stopped asking")
    verdict("granted" not in later,
            f"from 10 s after the quota fell to 16 MiB, {later.count('granted')} of {len(later)} requests for 200 MiB were granted")
