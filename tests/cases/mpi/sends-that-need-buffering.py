#!/usr/bin/env python3
"""Flow control must not stop programs that count on MPI_Send being buffered: ranks that all send before they receive,
tags that are received out of order, and tiny or long messages that are received only after a barrier.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(pathlib.Path(__file__).with_name("unsafe.c"))
with Cluster(nodes=2, cpus=1) as cluster:
    forms = ("ring", "ring-of-short", "itself", "tags-reversed", "barrier-between", "long-barrier-between")
    jobs = {(how, ranks): cluster.detach("-n", ranks, program, "--", how) for how in forms for ranks in (2, 7)}
    deadline = time.time() + 180
    failed = [form for form, job in jobs.items() if cluster.call("wait", job, limit=max(2, deadline - time.time()))[0] != 0]
    verdict(not failed, f"these did not finish: {failed}" if failed else "every program finished")
