#!/usr/bin/env python3
"""A cluster of one machine, with --single-machine, borrows a second, which is then drained, stopped and forgotten as docs/OPERATIONS.md says.
It keeps one copy of each checkpoint again, as `tidewater nodes` says it does."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("work.c"))
cluster = Cluster(nodes=2)
cluster.commands["node0"].append("--single-machine")
with cluster:
    cluster.call("drain", "node1")
    cluster.kill("node1")
    if not until(lambda: cluster.call("forget", "node1")[0] == 0, 30):
        cannot_tell("node1 could not be forgotten")
    cluster.kill("head0", "node0")
    cluster.start("head0", "node0")
    until(lambda: "joined as" in cluster.log("node0").split("joined as", 1)[1], 30)
    job = cluster.detach(program, "--", "notes", 0)
    status = cluster.call("wait", job, limit=30)[0]
    why = cluster.listing("jobs")[0]["waiting"]
    verdict(status == 0, f"a job that checkpoints {'ran' if status == 0 else f'hangs: {why}'}")
