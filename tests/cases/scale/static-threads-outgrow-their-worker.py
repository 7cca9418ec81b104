#!/usr/bin/env python3
"""Two ranks of a static program share a node, and then each take over half of `vm.max_map_count`. One should go to the other node."""
from pathlib import Path

from rig import Cluster, build, cannot_tell, skip, verdict

if Path("/proc/sys/vm/max_map_count").read_text().strip() != "65530":
    skip("this kernel is not set to the vm.max_map_count of 65530 that the case is sized for")
program = build(Path(__file__).with_name("guarded.c"))
with Cluster(nodes=2, cpus=2, memory="1GiB") as cluster:
    cluster.workers_may_crash = True  # Its own allocations need mappings too.
    job = cluster.detach("-n", 2, "--recovery", "thread", program, "--", 17_000, 5, 10)
    cluster.call("move", job, "--to", "node0")[0] == 0 or cannot_tell("the ranks could not be brought together")
    status, _, errors = cluster.call("wait", job, limit=90)
verdict(status == 0, f"the job ended with {status}: {errors.strip()}")
