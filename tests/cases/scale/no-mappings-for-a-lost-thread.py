#!/usr/bin/env python3
"""Two ranks each take over half of `vm.max_map_count`, so no worker can hold both. The node of one is down for a while.
That rank must wait for the node and say why, the other must be able to map memory meanwhile, and the job must finish."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

if Path("/proc/sys/vm/max_map_count").read_text().strip() != "65530":
    skip("this kernel is not set to the vm.max_map_count of 65530 that the case is sized for")
program = build(Path(__file__).with_name("guarded.c"))
with Cluster(nodes=2, cpus=1, memory="1GiB") as cluster:
    job = cluster.detach("-n", 2, "--recovery", "thread", program, "--", 17_000, 15)
    if not until(lambda: cluster.call("logs", job)[1].count("ready") == 2, 60):
        cannot_tell("the job did not start")
    cluster.kill("node1")

    def has_settled():
        return any(it["state"] == "failed" or "vm.max_map_count" in (it["waiting"] or "") for it in cluster.listing("jobs"))

    explained = until(has_settled, 60)
    cluster.start("node1")
    status, _, err = cluster.call("wait", job, limit=120)
    done = cluster.call("logs", job)[1].count("done")
    verdict(explained and status == 0 and done == 2, f"the wait was explained: {explained}; the job ended with {status}, and {done} of its 2 ranks finished. {err.strip()}")
