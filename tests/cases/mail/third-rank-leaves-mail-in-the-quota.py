#!/usr/bin/env python3
"""A job that fits its quota must not be refused memory because its mail waits at a receiver that is held up by a third rank, which has crashed."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_suffix(".c"))
with Cluster(nodes=4, cpus=1) as cluster:
    jobs = {}
    for tenant, node in (("spared", "node2"), ("struck", "node1")):
        cluster.call("tenant", "add", tenant, "--max-memory", "100MiB")
        jobs[tenant] = cluster.detach("--tenant", tenant, "-n", 3, "--recovery", "thread", "--checkpoint-every", "never", program)
        for rank, to in enumerate(("node0", "node3", node)):
            if cluster.call("move", jobs[tenant], "--rank", rank, "--to", to)[0] != 0:
                cannot_tell("a move failed")
    if not until(lambda: "ready" in cluster.call("logs", jobs["struck"])[1], 90):
        cannot_tell("the third rank did not get ready")
    cluster.kill("node1")
    cluster.start("node1")

    if cluster.call("wait", jobs["spared"], limit=60)[0] != 0:
        cannot_tell("the job does not succeed with no crash")
    status = cluster.call("wait", jobs["struck"], limit=90)[0]
    _, out, err = cluster.call("logs", jobs["struck"])
    if status != 0 or "done" not in out:
        verdict(False, f"a third rank's crash ended the job with status {status} (None is a hang): {' '.join(err.split())}")
    verdict(True, "the allocation waited until the receiver had taken its mail")
