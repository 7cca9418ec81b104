#!/usr/bin/env python3
"""Two ranks each take just over a quarter of the default `vm.max_map_count`, in protected regions that touch one another.
The node of one dies for good. One worker has room for both, so the job must finish there."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("neighbouring-protections-fit.c"))
with Cluster(nodes=3, cpus=1, memory="1GiB") as cluster:
    # The third node runs nothing, but keeps the second copies of checkpoints.
    cluster.call("drain", "node2")
    job = cluster.detach("-n", 2, "--recovery", "thread", program, "--", 17_000)
    if not until(lambda: cluster.call("logs", job)[1].count("ready") == 2, 60):
        cannot_tell("the job did not start")
    cluster.kill("node1")
    status, _, err = cluster.call("wait", job, limit=90)
    done = cluster.call("logs", job)[1].count("done")
    verdict((status, done) == (0, 2), f"the status was {status} (None is a hang), and {done} of 2 ranks finished. {err.strip()}")
