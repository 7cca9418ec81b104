#!/usr/bin/env python3
# Needs root.
"""A tenant's jobs must not crash a controller. On a machine that has a node too, they can use up the process ids for a while.

Here the controller's own limit on processes is lowered for a few seconds instead. Work may wait meanwhile, as it does on a node.

The controller used to abort as soon as it made a plan. `keep_planning` (controller/src/leader.rs) and others call `spawn_blocking`, which panics if the kernel
refuses a thread and there is no other, and spare threads are kept for only 100 ms. CONTROL=1 leaves the limit alone."""
import subprocess

from guards_rig import CONTROL, ORDINARY
from own_limits import limit_process_ids
from rig import Cluster, build, until, verdict

program, cluster = build(ORDINARY), Cluster(nodes=2)
as_user = limit_process_ids(cluster, "head0", 1000)
with cluster:
    head = cluster.running["head0"]
    job = cluster.detach(program, "--", "sleep", 8)
    set_limit = [*as_user, "prlimit", f"--pid={head.pid}"]
    subprocess.run([*set_limit, f"--nproc={1000 if CONTROL else 1}:"], check=True)
    if until(lambda: head.poll() is not None, 6):
        verdict(False, f"the controller ended with status {head.poll()}")
    subprocess.run([*set_limit, "--nproc=1000:"], check=False)  # It may have ended since.
    status = cluster.call("wait", job, limit=120)[0]
    verdict(status == 0, f"the controller stayed up, and the job gave {status}")
