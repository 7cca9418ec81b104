#!/usr/bin/env python3
"""A thread whose checkpoint has returned must be restored on an empty node just like the one that it ran on.
This one fills its node, and its record has 20 MB of log besides.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("full-of-log.c"))
with Cluster(nodes=3, memory="512MiB") as cluster:
    job = cluster.detach(program)
    ticks = lambda: cluster.call("logs", job)[1].count("tick")
    until(ticks, 90) or cannot_tell("the job took no checkpoint")
    owner = cluster.listing("threads", job)[0]["node"]
    cluster.kill(owner)
    cluster.start(owner)
    before = ticks()
    restored = until(lambda: ticks() > before + 1, 40)
    verdict(restored, "it was restored" if restored else f"with all three nodes up and empty: {cluster.listing('jobs')[0]['waiting']}")
