#!/usr/bin/env python3
"""A job writes a file of 64 MiB and succeeds. The operator takes a backup, and later restores it, by the steps in OPERATIONS.

A restore should bring back the output of finished jobs (O7). But a file of over 32 MiB lies only on the nodes, of which OPERATIONS says that they
"hold nothing worth backing up", and whose folders step 1 empties. So the restore itself destroys both good copies, and `fetch` fails for good.
If the steps change, change `back_up` and `restore` to match. With CONTROL=1 the file has 16 MiB.
"""
# Expected to fail.
import subprocess

from operator_rig import CONTROL, fetch_fault, finished_job, stop, wait_until_up
from rig import SCRATCH, Cluster, cannot_tell, verdict

MIB, ARCHIVE = 16 if CONTROL else 64, SCRATCH / "catalog.tgz"


def back_up(cluster):
    stop(cluster, "head0")
    subprocess.run(["tar", "-C", cluster.folder, "-czf", ARCHIVE, "head0"], check=True)
    cluster.start("head0")


def restore(cluster):
    stop(cluster, *cluster.commands)
    for name in cluster.commands:
        cluster.wipe(name)
    subprocess.run(["tar", "-C", cluster.folder, "-xzf", ARCHIVE], check=True)
    cluster.start("head0")
    cluster.start(*cluster.nodes)  # No job is unfinished, so step 3 has nothing to do.


with Cluster(nodes=3) as cluster:
    job = finished_job(cluster, MIB)
    back_up(cluster)
    if cluster.call("health", "--wait")[0] != 0 or fetch_fault(cluster, job, MIB):
        cannot_tell("the file was not safe before the restore")
    restore(cluster)
    wait_until_up(cluster, *cluster.nodes)
    print(*cluster.call("health", "--wait")[:2], cluster.call("jobs")[1], sep="\n")
    fault = fetch_fault(cluster, job, MIB)
    verdict(not fault, f"after the restore, {fault}" if fault else "the restore brought back the finished job's file")
