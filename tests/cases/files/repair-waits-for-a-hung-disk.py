#!/usr/bin/env python3
# Needs root.
"""A finished job's large files lie on node0 and node1. The disk of node2, which is idle, hangs, and node0 dies. All the lost copies should be made on
node3. Those that are handed to node2 as it notices its disk get no answer for an hour, and stay on one disk meanwhile (F17, F14).

CONTROL=1 leaves the disk alone."""
# Expected to fail.
import os
import subprocess
from contextlib import ExitStack

from file_steps import finish, volumes
from rig import SCRATCH, Cluster, until, verdict

cluster = Cluster(nodes=4, cpus=1)
disk, image = cluster.folder / "node2", SCRATCH / "disk.img"
with ExitStack() as stack:
    disk.mkdir()
    subprocess.run(["mkfs.ext4", "-q", image, "600M"], check=True, stdout=subprocess.DEVNULL)
    subprocess.run(["mount", "-o", "loop", image, disk], check=True)
    stack.callback(subprocess.run, ["umount", "-l", disk], check=False)
    stack.enter_context(cluster)
    for node in "node2", "node3":
        cluster.call("drain", node)
    finish(cluster, "write out% 5", "-n", 24, "--memory", "16MiB")
    for node in "node2", "node3":
        cluster.call("undrain", node)
    if not os.environ.get("CONTROL"):
        assert disk.is_mount()
        stack.callback(subprocess.run, ["fsfreeze", "--unfreeze", disk], check=False)
        subprocess.run(["fsfreeze", "--freeze", disk], check=True)
    cluster.kill("node0")

    def risks():
        return [line.strip() for line in cluster.call("health")[1].splitlines() if "large files" in line]

    until(risks, 10)
    until(lambda: not risks(), 90)
    count = len(volumes(cluster, "node1"))
    copied = len({volume.name for node in ("node2", "node3") for volume in volumes(cluster, node)})
    verdict(copied == count and not risks(), f"after at most 90 s, {copied} of {count} volumes had a new copy, and `health` said {risks()}")
