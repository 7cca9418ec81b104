#!/usr/bin/env python3
# Needs root.
"""A finished job's large file lies on two nodes. The disk of one meets an error, and ext4 turns read-only, while that node stays up.

`health` should not say that a machine may be lost until the copy has been made again, as it would not for a checkpoint. But the disk of a node
that holds only volumes is never probed. `health --wait` returns 0, the operator replaces the other machine, and `fetch` can no longer get the file.
With CONTROL=1 the disk stays well.
"""
import subprocess
import time
from pathlib import Path

from operator_rig import (
    CONTROL,
    enter_own_mounts,
    fetch_fault,
    finished_job,
    mount_disk,
    wait_until_up,
)
from rig import Cluster, cannot_tell, verdict

MIB = 64
enter_own_mounts()
cluster = Cluster(nodes=3)
mount_disk(cluster.folder / "node0", "512M")
with cluster:
    cluster.call("drain", "node2")
    job = finished_job(cluster, MIB)
    cluster.call("undrain", "node2")
    cluster.call("health", "--wait")[0] == 0 or cannot_tell("the cluster was never healthy")
    time.sleep(5)  # The job's checkpoints are deleted.
    if not CONTROL:
        device = Path(subprocess.check_output(["findmnt", "-no", "SOURCE", cluster.folder / "node0"], text=True).strip())
        Path(f"/sys/fs/ext4/{device.name}/trigger_fs_error").write_text("a test")
    time.sleep(40)
    status, out, _ = cluster.call("health", "--wait", limit=20)
    print(out, cluster.log("node0").splitlines()[-1])
    if status != 0:
        verdict(not CONTROL, "`health` did not say that a machine may be lost")
    cluster.kill("node1")
    cluster.wipe("node1")
    cluster.start("node1")
    wait_until_up(cluster, "node1")
    fault = fetch_fault(cluster, job, MIB)
    verdict(not fault, f"`health` had status 0, node1 was replaced, and {fault}" if fault else "the file outlived the machine")
