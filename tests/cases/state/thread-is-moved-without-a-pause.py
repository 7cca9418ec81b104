#!/usr/bin/env python3
"""A thread that keeps rewriting its memory is moved back and forth, each time as soon as it has arrived. A move stops it for nearly three seconds:
one way it is copied in the pause, and the other way it waits for its pages. It must still run for a good part of the time."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("rewriter.c"))
cluster = Cluster(nodes=2, cpus=1)
for node, method in zip(cluster.nodes, ["stop", "post"]):
    cluster.commands[node] += ["--link", "200Mbit", "--move-method", method]
with cluster:
    job = cluster.detach("--checkpoint-every", "never", program, "--", 20)
    until(lambda: cluster.call("logs", job)[1], 60) or cannot_tell("the job did not start")
    moves, began = 0, time.time()
    while time.time() < began + 120 and cluster.call("move", job, "--to", cluster.nodes[moves % 2])[0] == 0 and cluster.listing("threads", job):
        moves += 1
    status, _, err = cluster.call("wait", job)
    if status != 0:
        verdict(False, f"the job ended with {status}: {err.strip()}")
    part = float(cluster.call("logs", job)[1].split()[-1])
    verdict(part > 0.25 and moves >= 2, f"over {moves} moves it ran for {part:.0%} of the time")
