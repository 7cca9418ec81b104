#!/usr/bin/env python3
# Expected to fail.
"""A program writes `result`, then goes 25 folders down with mkdir and chdir and writes a file there, 5,000 bytes from the top.
The calls should work or fail with ENAMETOOLONG. They work, but when the program exits the node takes its worker for hostile and kills it,
25 times over. The job fails with a wrong reason, and `result` is lost."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent
program = build(HERE / "names.c")
with Cluster(nodes=2) as cluster:
    status, _, err = cluster.call("run", program, "--", "deep", limit=100)
    kills = sum(cluster.log(node).count("out of bounds") for node in cluster.nodes)
delivered = (SCRATCH / "result").exists()
verdict(kills == 0, f"its worker was killed {kills} times, the status is {status}, and `result` {'came' if delivered else 'did not come'}")
