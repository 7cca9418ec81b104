#!/usr/bin/env python3
"""Both nodes that had a finished job's large file return with empty disks, and `health` reports the loss. OPERATIONS.md says that such a job
shows as failed, and that `wait` says so at once. `jobs` still shows a success, and `wait` exits with 0 (O3).

CONTROL=1 empties one disk, so that the success is true."""
# Expected to fail.
import os
import time

from file_steps import await_state, finish, info
from rig import Cluster, verdict

with Cluster(nodes=2, cpus=1) as cluster:
    job = finish(cluster, "write out 50")
    emptied = cluster.nodes[:1] if os.environ.get("CONTROL") else cluster.nodes
    cluster.kill(*emptied)
    for node in emptied:
        cluster.wipe(node)
    cluster.start(*emptied)
    time.sleep(5)
    await_state(cluster, "up", *emptied)
    seen = cluster.call("health", "--wait")[0], info(cluster, job)["state"], cluster.call("wait", job)[0]
    verdict(seen in [(0, "succeeded", 0), (2, "failed", 125)], "`health` had status {}, the job showed as {}, and `wait` had status {}".format(*seen))
