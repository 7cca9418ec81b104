#!/usr/bin/env python3
"""An array is at work, and its first task has long succeeded, when three heads are backed up by the steps in OPERATIONS. The last head's controller stops
3 s before its etcd member does. The backup is later restored by those steps.

The finished task's file is in all three archives, and should come back. But the last archive's catalog names a longer output than any archive has.
So the array's whole output counts as lost. With CONTROL=1 the array is suspended during the backup.
"""
import subprocess
import time

from operator_rig import CONTROL, big_result, fetch_fault, stop
from rig import SCRATCH, Cluster, cannot_tell, until, verdict

with Cluster(nodes=2, heads=3, cpus=2) as cluster:
    array = cluster.detach("--array", "0-99999%3", big_result(), "--", 1, 1)
    cluster.call("wait", f"{array}_0")[0] == 0 or cannot_tell("the first task did not succeed")
    fetch_fault(cluster, f"{array}_0", 1) is None or cannot_tell("the first task has no file")
    if CONTROL:
        cluster.call("suspend", array)
    for index in range(3):
        head, etcd = f"head{index}", f"etcd{index}"
        cluster.call("health", "--wait")[0] == 0 or cannot_tell("the cluster did not become healthy")
        stop(cluster, head)
        time.sleep(3)
        stop(cluster, etcd)
        subprocess.run(["tar", "-C", cluster.folder, "-czf", SCRATCH / f"{index}.tgz", head, etcd], check=True)
        cluster.start(etcd, head)

    cluster.kill(*cluster.commands)
    for name in cluster.commands:
        cluster.wipe(name)
    for index in range(3):
        subprocess.run(["tar", "-C", cluster.folder, "-xzf", SCRATCH / f"{index}.tgz"], check=True)
        cluster.start(f"etcd{index}", f"head{index}")
    until(lambda: cluster.listing("jobs"), 60) or verdict(False, "the restored cluster does not serve")
    cluster.call("cancel", "--force", array)
    cluster.start(*cluster.nodes)
    print(cluster.call("health", "--wait")[1])
    fault = fetch_fault(cluster, f"{array}_0", 1)
    cluster.call("fetch", array)
    # It has the plain name only if no other task's file has survived.
    fault or (SCRATCH / "result.task-0").exists() or (SCRATCH / "result").exists() or verdict(False, "a fetch of the whole array left out the finished task's file")
    verdict(not fault, f"after the restore, for a task that ended before the backup, {fault}" if fault else "the finished task's file came back")
