#!/usr/bin/env python3
"""Six jobs of an ordinary program, under a quota of 16 MiB, each read a sparse read-only mapping, which is not charged.
The page tables must not stay: the node keeps within the 256 MiB that it declares, or a quarter more, kills none of them, and can start another tenant's job.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent


def tenant(cluster, name, *quota):
    cluster.call("tenant", "add", name, *quota)
    config = SCRATCH / f"{name}.toml"
    config.write_text(cluster.call("tenant", "token", name, "--config")[1])
    return config


def held_mib(cluster, node):
    lines = [line for pid in cluster.family(node) for line in Path(f"/proc/{pid}/status").read_text().splitlines()]
    return sum(int(line.split()[1]) for line in lines if line.startswith(("RssAnon", "RssShmem", "VmPTE"))) >> 10


program = build(HERE / "ordinary.c")
cluster = Cluster(nodes=1, cpus=1, memory="256MiB")
cluster.commands["node0"].append("--single-machine")
with cluster:
    small = tenant(cluster, "small", "--max-threads", 6, "--max-memory", "16MiB", "--max-storage", "16MiB")
    other = tenant(cluster, "other")
    work = ["run", program, "--", "take", 20]
    if cluster.call(*work, config=other)[0] != 0:
        cannot_tell("the other tenant's job fails even alone")

    for _ in range(6):
        cluster.call("run", "--detach", "--checkpoint-every", "never", program, "--", "sleep", 3, "survey", 56, "rest", config=small)
    time.sleep(20)
    mib = held_mib(cluster, "node0")
    status = cluster.call(*work, config=other, limit=30)[0]
    outcome = "did not start in 30 s" if status is None else f"ended with {status}"
    kills = cluster.log("node0").count("will be restored")
    verdict(mib <= 320 and status == 0 and kills == 0, f"the node declares 256 MiB, holds {mib} and killed {kills} workers; the other tenant's job {outcome}")
