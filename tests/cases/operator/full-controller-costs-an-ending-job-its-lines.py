# Needs root.
"""The controller's disk is full for 15 s. Meanwhile rank 0 prints why its job must fail, and tells rank 1, which exits. No process is lost.

The job should wait for room, and keep the line. CONTROL=1 leaves the disk alone.
"""
import time

from operator_rig import CONTROL, enter_own_mounts, fill, mount_disk
from rig import Cluster, build, cannot_tell, until, verdict

enter_own_mounts()
cluster, program = Cluster(nodes=2), build("tests/cases/promises/answering-ranks.c")
mount_disk(disk := cluster.folder / "head0", "600M")
with cluster:
    job = cluster.detach("-n", 2, program, "--", "line")
    until(lambda: "ready" in cluster.call("logs", job)[1], 60) or cannot_tell("the job did not start")
    CONTROL or fill(disk, 30)
    time.sleep(20)
    (disk / "filler").unlink(missing_ok=True)
    (status, _, err), out = cluster.call("wait", job), cluster.call("logs", job)[1]
    verdict("the input is bad" in out, f"the job had status {status}, and printed {out!r}. {' '.join(err.split())}")
