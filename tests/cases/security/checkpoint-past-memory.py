#!/usr/bin/env python3
"""A worker that has been taken over, of a tenant with one thread and 16 MiB, marks 512 MiB of untouched addresses and checkpoints.
A thread's checkpoint is bounded by its memory, so the worker must be killed, and no holder may write those pages.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent


def tenant(cluster, name, *quota):
    cluster.call("tenant", "add", name, *quota)
    config = SCRATCH / f"{name}.toml"
    config.write_text(cluster.call("tenant", "token", name, "--config")[1])
    return config


def disk_mib(folder):
    return sum(path.stat().st_blocks for path in folder.rglob("*") if path.is_file()) >> 11


program = build(HERE / "intruder.c", "-Itests/programs/native")
with Cluster(nodes=2) as cluster:
    config = tenant(cluster, "mallory", "--max-threads", 1, "--max-memory", "16MiB", "--max-storage", "16MiB")
    job = cluster.detach(program, "--", "marks", 512, config=config)
    most_mib = 0

    is_caught = lambda: any("of pages for a thread" in cluster.log(node) for node in cluster.nodes)

    def is_over():
        global most_mib
        most_mib = max(most_mib, *(disk_mib(cluster.folder / node / "chains") for node in cluster.nodes))
        return most_mib > 400 or is_caught() or cluster.listing("jobs")[0]["ended_at"] or "saved" in cluster.call("logs", job)[1]

    until(is_over, 60)
    if "no such marks" in cluster.call("logs", job)[1]:
        cannot_tell("this needs Linux 6.7")
    verdict(most_mib < 32 and is_caught(), f"a thread with a quota of 16 MiB had {most_mib} MiB on a node's disk")
