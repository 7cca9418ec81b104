#!/usr/bin/env python3
"""A program writes `result`, and then goes down with mkdir and chdir until it is 5,000 bytes from the top.
The calls must work or fail with ENAMETOOLONG, and `result` must be delivered."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent
program = build(HERE / "names.c")
with Cluster(nodes=2) as cluster:
    status, _, err = cluster.call("run", program, "--", "deep", limit=100)
    kills = sum(cluster.log(node).count("out of bounds") for node in cluster.nodes)
delivered = (SCRATCH / "result").exists()
verdict(kills == 0 and status == 0 and delivered, f"its worker was killed {kills} times, the status is {status}, and `result` {'came' if delivered else 'did not come'}")
