#!/usr/bin/env python3
# Needs root.
"""Finished jobs' large files lie on node0 and node1, and the disks of node2 and node3 are full. node0 dies, and neither can take a copy.
The operator then makes plenty of room on node3. The lost copies should be made there. About half of them never are, since once every
node has failed the leader asks the same one for ever, so they stay on one disk and `health --wait` never returns (F17, O2).

CONTROL=1 makes the room before node0 dies."""
# Expected to fail.
import os
import subprocess
import time
from contextlib import ExitStack

from file_steps import finish, volumes
from rig import Cluster, verdict

cluster = Cluster(nodes=4, cpus=1)
with ExitStack() as stack:
    for node in "node2", "node3":
        (cluster.folder / node).mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", cluster.folder / node], check=True)
        stack.callback(subprocess.run, ["umount", "-l", cluster.folder / node], check=False)
        subprocess.run(["fallocate", "-l", "176M", cluster.folder / node / "ballast"], check=True)
    stack.enter_context(cluster)
    for _ in range(12):
        finish(cluster, "write out 6", "--memory", "16MiB")
    ballast = cluster.folder / "node3/ballast"
    if os.environ.get("CONTROL"):
        ballast.unlink()
    cluster.kill("node0")
    time.sleep(15)
    ballast.unlink(missing_ok=True)
    status = cluster.call("health", "--wait", limit=90)[0]
    count, copied = len(volumes(cluster, "node1")), len(volumes(cluster, "node3"))
    verdict(status == 0 and copied == count >= 12, f"{copied} of {count} volumes were copied to the node with room, and `health --wait` had status {status}")
