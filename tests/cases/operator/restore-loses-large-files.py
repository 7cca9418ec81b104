#!/usr/bin/env python3
"""A job writes a file of 64 MiB and succeeds. The operator takes a backup, and later restores it, by the steps in OPERATIONS.

The file lies only on the nodes, and must come back: when the nodes still have their disks, when only the archives are left, and when each archive
is unpacked on another node. Removing the job must then free the disks.
"""
import shutil

from backups import back_up, restore
from operator_rig import (
    fetch_fault,
    finished_job,
    nodes_with_volumes,
    stop,
)
from rig import Cluster, until, verdict

MIB = 64

with Cluster(nodes=4) as cluster:
    job = finished_job(cluster, MIB)
    back_up(cluster)
    nodes = sorted(cluster.nodes, key=nodes_with_volumes(cluster).__contains__)
    for archives in {}, {it: it for it in nodes}, dict(zip(nodes, reversed(nodes), strict=True)):
        stop(cluster, *cluster.commands)
        for node in archives:
            shutil.rmtree(cluster.folder / node / "volumes")  # Its disk is gone.
        restore(cluster, archives)
        until(lambda: cluster.call("health")[0] == 0, 60) or verdict(False, f"with the archives {archives}: {cluster.call('health')[1]!r}")
        if fault := fetch_fault(cluster, job, MIB):
            verdict(False, f"after a restore with the archives {archives}, {fault}")
    cluster.call("rm", job)
    verdict(until(lambda: not nodes_with_volumes(cluster), 100), f"each restore brought back the file, and after `rm` it is on {nodes_with_volumes(cluster)}")
