#!/usr/bin/env python3
"""A job that fits the cluster must not be refused memory because one node takes 75 s to reboot. It must wait for that node, and say so,
though after a minute its ranks may take turns in memory instead.

Three ranks each want 300 MiB, and each of three nodes has room for one of them. An argument gives another time for the reboot.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program, down_s = build(Path(__file__).with_suffix(".c")), int(sys.argv[1]) if sys.argv[1:] else 75
with Cluster(nodes=3, memory="600MiB") as cluster:
    if cluster.call("run", "-n", 3, program, "--", 0, 300, limit=40)[0] != 0:
        cannot_tell("the job does not succeed with no fault")
    job = cluster.detach("-n", 3, program, "--", 5, 300)
    if not until(lambda: cluster.call("logs", job)[1].count("started") == 3, 4):
        cannot_tell("the job did not start in time")
    cluster.kill("node2")
    cluster.call("wait", job, limit=min(down_s, 50))
    listed = cluster.call("jobs")[1]
    cluster.call("wait", job, limit=max(down_s - 50, 1))
    if not until(lambda: any(it["id"] == job and (it["waiting"] or it["exit_status"] is not None) for it in cluster.listing("jobs")), 10):
        verdict(False, "the job no longer says why it waits")
    cluster.start("node2")
    status = cluster.call("wait", job, limit=60)[0]
    _, out, err = cluster.call("logs", job)
    if status != 0 or out.count("done") != 3:
        verdict(False, f"a node's reboot ended the job with status {status} (None is a hang): {' '.join(err.split())}")
    if "node2 is down" not in listed:
        verdict(False, f"the job did not say for which node it waited: {' '.join(listed.split())}")
    verdict(True, "the allocation waited for the node")
