#!/usr/bin/env python3
"""A job that fits the cluster must not be refused memory because one node is drained for ten seconds, as in a rolling restart.

Three ranks each want 400 MiB, and each of three nodes has room for one of them. Had the node been killed instead, they would wait for it.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("absent-node-fails-an-allocation.c"))
with Cluster(nodes=3, memory="600MiB") as cluster:
    def through_a_restart(is_drained):
        job = cluster.detach("-n", 3, program, "--", 3, 400)
        if not until(lambda: cluster.call("logs", job)[1].count("started") == 3, 10):
            cannot_tell("the job did not start")
        if is_drained and cluster.call("drain", "node2")[0] != 0:
            cannot_tell("the drain failed")
        cluster.kill("node2")
        cluster.call("wait", job, limit=10)
        cluster.start("node2")
        until(lambda: all(it["state"] != "down" for it in cluster.listing("nodes")), 30)
        cluster.call("undrain", "node2")
        return cluster.call("wait", job, limit=60)[0], " ".join(cluster.call("logs", job)[2].split())

    if (control := through_a_restart(is_drained=False))[0] != 0:
        cannot_tell(f"the job did not outlast a restart with no drain: {control}")
    status, err = through_a_restart(is_drained=True)
    if status != 0:
        verdict(False, f"a drain and a restart ended the job with status {status} (None is a hang): {err}")
    verdict(True, "the allocation waited for the drained node")
