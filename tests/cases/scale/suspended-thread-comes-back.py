#!/usr/bin/env python3
"""Two ranks each take over half of `vm.max_map_count`, so no worker can hold both. The node of one is drained.
The drain must end, and the job must finish once the node is undrained."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

if Path("/proc/sys/vm/max_map_count").read_text().strip() != "65530":
    skip("this kernel is not set to the vm.max_map_count of 65530 that the case is sized for")
program = build(Path(__file__).with_name("guarded.c"))
with Cluster(nodes=2, cpus=1, memory="1GiB") as cluster:
    job = cluster.detach("-n", 2, "--recovery", "thread", program, "--", 17_000, 25)
    if not until(lambda: cluster.call("logs", job)[1].count("ready") == 2, 60):
        cannot_tell("the job did not start")
    drained, _, complaint = cluster.call("drain", "node1", limit=120)
    if drained != 0:
        verdict(False, f"the drain ended with {drained}: {complaint.strip()}")
    cluster.call("undrain", "node1")
    status, _, err = cluster.call("wait", job, limit=120)
    output = cluster.call("logs", job)[1]
    suspended = "is suspended" in cluster.log("node1")
    verdict(status == 0 and output.count("ready") == 2 and output.count("done") == 2,
            f"a rank was suspended: {suspended}; the job ended with {status}, and {output.count('done')} of its 2 ranks finished. {err.strip()}")
