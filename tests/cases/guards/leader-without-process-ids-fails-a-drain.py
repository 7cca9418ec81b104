#!/usr/bin/env python3
# Expected to fail.
# Needs root.
"""With three controllers, a leader that cannot work gives way to another, and a drain that fails gives the true reason.

The leader's machine has no process id left. A node with one tiny thread is drained, beside empty nodes. The drain fails, and says that no node has room.

`keep_planning` in controller/src/leader.rs waits for a kernel thread, so no plan is made, and the drain takes that for a lack of room. The leader gives
way only some 25 s later, when its probe has waited as long and it calls its sound disk hung. CONTROL=1 leaves the limit alone."""

import subprocess
import time

from guards_rig import CONTROL, ORDINARY, await_leader
from listings import rows
from own_limits import limit_process_ids
from rig import Cluster, build, missed, until, verdict

program, cluster = build(ORDINARY), Cluster(nodes=3, heads=3)
for nth in range(3):
    as_user = limit_process_ids(cluster, f"head{nth}", 1000)
with cluster:
    cluster.call("health", "--wait", limit=120)[0] == 0 or missed("no sound cluster")
    job = cluster.detach(program, "--", "sleep", 600)
    until(
        lambda: any(it["state"] == "running" for it in cluster.listing("threads", job)),
        120,
    ) or missed("the job did not start")
    node = rows(cluster, "threads", job)[0]["node"]
    head = cluster.running[f"head{await_leader(cluster)}"]
    limit = f"--nproc={1000 if CONTROL else 1}:"
    subprocess.run([*as_user, "prlimit", f"--pid={head.pid}", limit], check=True)
    # Spare threads end after 100 ms.
    time.sleep(2)
    status, _, said = cluster.call("drain", node, limit=120)
    verdict(status == 0, f"the drain gave {status}: {said.strip()}")
