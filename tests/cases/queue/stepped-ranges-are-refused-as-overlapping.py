#!/usr/bin/env python3
"""An array that names each index once must be accepted (Q2).

`--array 0-20:10,5` names 0, 5, 10 and 20. It is refused with "two ranges overlap at 5; name each index once". CONTROL=1 lists the four indices."""
# Expected to fail.
from queue_common import CONTROL, STEPS
from rig import Cluster, verdict

with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call("run", "--array", "0,10,20,5" if CONTROL else "0-20:10,5", STEPS, "--", "say", 0)
indices = sorted(int(line.split()[0]) for line in out.splitlines())
verdict(status == 0 and indices == [0, 5, 10, 20], f"status {status}, and the tasks {indices}: {err.strip().splitlines()[:1]}")
