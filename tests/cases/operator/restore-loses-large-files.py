#!/usr/bin/env python3
"""A job writes a file of 64 MiB and succeeds. The operator takes a backup, and later restores it, by the steps in OPERATIONS.

The file lies only on the nodes, and must come back (O7): when the nodes still have their disks, when only the archives are left, and when each archive
is unpacked on another node. Removing the job must then free the disks. If the steps change, change `back_up` and `restore` to match.
"""
import shutil
import subprocess

from operator_rig import (
    fetch_fault,
    finished_job,
    nodes_with_volumes,
    stop,
    wait_until_up,
)
from rig import SCRATCH, Cluster, until, verdict

MIB, ARCHIVE = 64, SCRATCH / "catalog.tgz"


def back_up(cluster):
    stop(cluster, "head0")
    subprocess.run(["tar", "-C", cluster.folder, "-czf", ARCHIVE, "head0"], check=True)
    cluster.start("head0")
    cluster.call("health", "--wait")
    for node in cluster.nodes:
        subprocess.run(["tar", "-C", cluster.folder / node, "--sparse", "-czf", SCRATCH / f"{node}.tgz", "volumes"], check=False)


def restore(cluster, archives):
    stop(cluster, *cluster.commands)
    cluster.wipe("head0")
    for node in cluster.nodes:
        subprocess.run(["find", cluster.folder / node, "-mindepth", "1", "-maxdepth", "1", "!", "-name", "volumes", "-exec", "rm", "-r", "{}", "+"], check=True)
    for node, archive in archives.items():
        shutil.rmtree(cluster.folder / node / "volumes")  # Its disk is gone.
        subprocess.run(["tar", "-C", cluster.folder / node, "--skip-old-files", "-xzf", SCRATCH / f"{archive}.tgz"], check=True)
    subprocess.run(["tar", "-C", cluster.folder, "-xzf", ARCHIVE], check=True)
    cluster.start("head0", *cluster.nodes)  # No job is unfinished, so none is cancelled.
    wait_until_up(cluster, *cluster.nodes)


with Cluster(nodes=4) as cluster:
    job = finished_job(cluster, MIB)
    back_up(cluster)
    nodes = sorted(cluster.nodes, key=nodes_with_volumes(cluster).__contains__)
    for archives in {}, {it: it for it in nodes}, dict(zip(nodes, reversed(nodes), strict=True)):
        restore(cluster, archives)
        until(lambda: cluster.call("health")[0] == 0, 60) or verdict(False, f"with the archives {archives}: {cluster.call('health')[1]!r}")
        if fault := fetch_fault(cluster, job, MIB):
            verdict(False, f"after a restore with the archives {archives}, {fault}")
    cluster.call("rm", job)
    verdict(until(lambda: not nodes_with_volumes(cluster), 100), f"each restore brought back the file, and after `rm` it is on {nodes_with_volumes(cluster)}")
