#!/usr/bin/env python3
"""A node is started with another node's key. It must not join, since its certificate names that other node.
Otherwise one machine could be given both copies of a checkpoint. The controller's tests forge the requests themselves.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent
program = build(HERE / "ordinary.c")
with Cluster(nodes=2) as cluster:
    cluster.kill("node1")
    words = cluster.commands["node1"]
    words[words.index("--credentials") + 1] = cluster.keys / "node0"
    cluster.start("node1")
    pid = cluster.running["node1"].pid
    has_joined = lambda: any(it["pid"] == pid and it["state"] == "up" for it in cluster.listing("nodes"))
    until(lambda: has_joined() or cluster.running["node1"].poll() is not None, 20)
    if not has_joined():
        verdict(True, "node0's key did not join as node1")
    job = cluster.detach(program, "--", "checkpoint", "rest")
    holders = until(lambda: cluster.listing("threads", job)[0]["holders"], 20)
    verdict(False, f"node0's key joined as node1, and is now both holders of a checkpoint: {holders}")
