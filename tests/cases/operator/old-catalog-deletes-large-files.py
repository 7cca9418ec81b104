#!/usr/bin/env python3
"""A lone controller is started by mistake on an old copy of its folder, such as its last backup. A job with a large file was running then, and still is.
The operator sees `leads from another catalog` in the nodes' logs, and puts the right folder back.

Nodes should delete nothing on the word of an old catalog, so that jobs go on when the right one is back (OPERATIONS, When something is wrong).
They do keep their checkpoints. But they delete both copies of every volume that the old catalog has heard of and no longer wants, so the
job fails, and its file is lost for good. With CONTROL=1 the controller is restarted as often, but always on its own folder.
"""
import shutil

from operator_rig import (
    CONTROL,
    big_result,
    fetch_fault,
    nodes_with_volumes,
    stop,
    wait_for_line,
)
from rig import SCRATCH, Cluster, until, verdict

MIB = 64
with Cluster(nodes=3) as cluster:
    head = cluster.folder / "head0"
    job = cluster.detach(big_result(), "--", MIB, 25)
    wait_for_line(cluster, job, "written")
    stop(cluster, "head0")
    shutil.copytree(head, SCRATCH / "old")
    cluster.start("head0")
    wait_for_line(cluster, job, "second 4")

    stop(cluster, "head0")
    if not CONTROL:
        head.rename(SCRATCH / "right")
        (SCRATCH / "old").rename(head)
    cluster.start("head0")
    until(lambda: not nodes_with_volumes(cluster), 10 if CONTROL else 45)
    print("meanwhile:", cluster.call("jobs")[1], "nodes with volumes:", nodes_with_volumes(cluster))

    stop(cluster, "head0")
    if not CONTROL:
        shutil.rmtree(head)
        (SCRATCH / "right").rename(head)
    cluster.start("head0")
    status, _, err = cluster.call("wait", job, limit=80)
    fault = f"the job has status {status}: {' '.join(err.split())}" if status != 0 else fetch_fault(cluster, job, MIB)
    verdict(not fault, f"with the right catalog back, {fault}" if fault else "the job and its file were whole once the right catalog was back")
