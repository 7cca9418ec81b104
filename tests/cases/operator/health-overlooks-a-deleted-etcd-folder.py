#!/usr/bin/env python3
"""One etcd member's folder is emptied while it runs, as when the operator clears the wrong head. `health` is asked, and another head is then replaced.

`health` exits 0 only if a machine may be lost, and it does notice a controller's deleted folder. But it counts the member, which now has only
unlinked files. After the replacement and that member's restart the catalog never comes back. With CONTROL=1 no folder is emptied.
"""
import time

from operator_rig import CONTROL, finished_job
from rig import Cluster, cannot_tell, until, verdict

with Cluster(nodes=2, heads=3) as cluster:
    job = finished_job(cluster, 1)
    cluster.call("health", "--wait")[0] == 0 or cannot_tell("health was not content at first")
    if not CONTROL:
        cluster.wipe("etcd1")
        (cluster.folder / "etcd1").mkdir(exist_ok=True)
    time.sleep(20)
    if cluster.call("health")[0] != 0:
        verdict(not CONTROL, "health does not call the cluster safe")
    cluster.kill("head2", "etcd2", "etcd1")
    cluster.wipe("head2")
    cluster.wipe("etcd2")
    cluster.start("etcd1", "etcd2", "head2")
    time.sleep(5)
    answers = until(lambda: cluster.call("logs", job, limit=10)[0] == 0, 35)
    print(cluster.log("etcd0").splitlines()[-1][:300])
    verdict(answers, f"health returned 0, and the cluster {'answers' if answers else 'has no catalog any more'}")
