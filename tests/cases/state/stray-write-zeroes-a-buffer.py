#!/usr/bin/env python3
"""A stray write to a free address, which does not always fault, leaves a page there that is saved like any other.
After a warm move, that page must not be loaded over a buffer that has since been put at its address."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("strayer.c"))
with Cluster(nodes=2) as cluster:
    cluster.call("drain", "node1")
    job = cluster.detach(program)
    until(lambda: "saved" in cluster.call("logs", job)[1], 60) or cannot_tell("the job took no checkpoint")
    cluster.call("undrain", "node1")
    cluster.call("move", job, "--to", "node1")
    status = cluster.call("wait", job)[0]
    last = cluster.call("logs", job)[1].splitlines()[-1]
    restored = any("will be restored" in cluster.log(node) for node in cluster.nodes)
    verdict(status == 0 and last == "0 bytes have changed, and the buffer is in place" and not restored,
            f"the job's status is {status}, it was {'' if restored else 'not '}restored, and it says: {last}")
