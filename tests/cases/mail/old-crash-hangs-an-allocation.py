#!/usr/bin/env python3
"""An allocation that is refused with no fault must not wait for ever because a receiver, which polls every few seconds, was once restored."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_suffix(".c"))
with Cluster(nodes=4) as cluster:
    jobs = {}
    for tenant, node, interval_s in (("spared", "node2", 12), ("struck8", "node1", 8), ("struck12", "node1", 12), ("struck16", "node1", 16)):
        cluster.call("tenant", "add", tenant, "--max-memory", "100MiB")
        jobs[tenant] = cluster.detach("--tenant", tenant, "-n", 2, "--recovery", "thread", program, "--", interval_s)
        for rank, to in enumerate(("node0", node)):
            if cluster.call("move", jobs[tenant], "--rank", rank, "--to", to)[0] != 0:
                cannot_tell("a move failed")
    if not until(lambda: all("saved" in cluster.call("logs", job)[1] for job in jobs.values()), 30):
        cannot_tell("the receivers did not start")
    cluster.kill("node1")
    cluster.start("node1")

    if cluster.call("wait", jobs["spared"], limit=60)[0] != 0:
        cannot_tell("the job does not succeed with no crash")
    until(lambda: [it["state"] for it in cluster.listing("jobs")] == ["succeeded"] * len(jobs), 60)
    stuck = [(it["tenant"], it["state"], it["waiting"]) for it in cluster.listing("jobs") if it["state"] != "succeeded"]
    verdict(not stuck, f"a minute after the job with no crash, these had not succeeded: {stuck}")
