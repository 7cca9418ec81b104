#!/usr/bin/env python3
"""Eight ranks each send a long message to every other before they receive any. That is wrong by the standard, but the job may stand
still for it only once, and not once for each pair of ranks.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(pathlib.Path(__file__).with_suffix(".c"))
with Cluster(nodes=2, cpus=1) as cluster:
    jobs = {how: cluster.detach("-n", 8, program, "--", how) for how in ("in-order", "shifted", "waitany", "testall")}
    deadline = time.time() + 100
    failed = [how for how, job in jobs.items() if cluster.call("wait", job, limit=max(2, deadline - time.time()))[0] != 0]
    verdict(not failed, f"these did not finish: {failed}" if failed else "every program finished")
