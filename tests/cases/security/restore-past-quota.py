#!/usr/bin/env python3
"""Six ranks take turns at one buffer of 50 MiB, so the job stays within its quota of 64 MiB, and each checkpoints while it has the buffer.
When their node is killed the job must finish, although its checkpoints together are far over the quota.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent


def tenant(cluster, name, *quota):
    cluster.call("tenant", "add", name, *quota)
    config = SCRATCH / f"{name}.toml"
    config.write_text(cluster.call("tenant", "token", name, "--config")[1])
    return config


program = build(HERE / "turns.c")
with Cluster(nodes=3) as cluster:
    config = tenant(cluster, "small", "--max-memory", "64MiB")
    job = cluster.detach("-n", 6, "--recovery", "thread", program, "--", 50, config=config)
    cluster.call("move", job, "--to", "node0")
    if not until(lambda: "all have had their turn" in cluster.call("logs", job)[1], 60):
        cannot_tell("the ranks did not all get their buffer")
    if "--control" not in sys.argv:
        cluster.kill("node0")

    most_mib = 0

    def has_ended():
        global most_mib
        held = [it["memory_bytes"] >> 20 for it in cluster.listing("tenant", "list")]
        most_mib = max([most_mib, *held])
        return next((it for it in cluster.listing("jobs") if it["ended_at"]), None)

    ended = until(has_ended, 90)
    if not ended:
        verdict(False, "the job had not ended 90 s after the crash")
    verdict(ended["state"] == "succeeded",
            f"the job {ended['state']}, and its tenant held up to {most_mib} MiB of 64: {ended['reason']}")
