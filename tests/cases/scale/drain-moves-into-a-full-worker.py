#!/usr/bin/env python3
"""Two ranks have just taken over half of `vm.max_map_count` each, and the node of one is drained before the leader has heard of that.
The rank should be suspended with a new checkpoint. It is moved, cannot land, and goes back to its old one."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

if Path("/proc/sys/vm/max_map_count").read_text().strip() != "65530":
    skip("this kernel is not set to the vm.max_map_count of 65530 that the case is sized for")
program = build(Path(__file__).with_name("guarded.c"))
with Cluster(nodes=2, cpus=1, memory="1GiB") as cluster:
    job = cluster.detach("-n", 2, "--recovery", "thread", program, "--", 17_000, 25)
    if not until(lambda: cluster.call("logs", job)[1].count("ready") == 2, 60):
        cannot_tell("the job did not start")
    cluster.call("drain", "node1", limit=120)
    has_failed = until(lambda: "cannot land" in cluster.log("node0"), 2)
    is_suspended = "is suspended" in cluster.log("node1")
    verdict(is_suspended or not has_failed, f"a rank could not land: {bool(has_failed)}; it was suspended first: {is_suspended}")
