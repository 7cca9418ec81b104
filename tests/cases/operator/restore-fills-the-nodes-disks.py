#!/usr/bin/env python3
# Expected to fail.
# Needs root.
"""Large files take 60% of the disks at the backup. They are removed, and a later job's take their place. The restore then follows OPERATIONS,
with `restored` a link to a roomy disk. The nodes must join, and give the old file. With CONTROL=1 there is no later job."""
import backups
from operator_rig import (
    CONTROL,
    enter_own_mounts,
    fetch_fault,
    finished_job,
    mount_disk,
    nodes_with_volumes,
)
from rig import SCRATCH, Cluster, until, verdict

MIB = 170
enter_own_mounts()
backups.wait_until_up = lambda *_: None
cluster = Cluster(nodes=2, cpus=1)
for node in cluster.nodes:
    mount_disk(cluster.folder / node, "300M")
with cluster:
    job = finished_job(cluster, MIB)
    backups.back_up(cluster)
    cluster.call("rm", job)
    until(lambda: not nodes_with_volumes(cluster), 60)
    if not CONTROL:
        finished_job(cluster, MIB)
    for node in cluster.nodes:
        (SCRATCH / f"room-{node}").mkdir()
        (cluster.folder / node / "restored").symlink_to(SCRATCH / f"room-{node}")
    backups.restore(cluster, {it: it for it in cluster.nodes})
    status = cluster.call("health", "--wait", limit=60)[0]
    fault = fetch_fault(cluster, job, MIB)
    verdict(status == 0 and not fault, f"`health --wait` gave {status}, and {fault or 'the file is whole'}; node0 last said: {cluster.log('node0').splitlines()[-1]}")
