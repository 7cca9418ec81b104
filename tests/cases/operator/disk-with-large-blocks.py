#!/usr/bin/env python3
# Needs root.
"""Nodes lie on XFS with blocks of 16 KiB. They must notice that and keep confirmed data out of the blocks that they write, and a job must
come through their restart whole. A controller must refuse such a disk, since its catalog's files cannot be laid out so."""
import atexit
import struct
import subprocess

from operator_rig import enter_own_mounts, fetch_fault, finished_job
from rig import SCRATCH, Cluster, skip, verdict

enter_own_mounts()
cluster, image, disk = Cluster(nodes=2, cpus=1), SCRATCH / "image", SCRATCH / "disk"
disk.mkdir()
with image.open("wb") as file:
    file.truncate(4 << 30)
subprocess.run(["mkfs.xfs", "-q", "-b", "size=16384", image], check=True)
if subprocess.run(["mount", "-o", "loop", image, disk], check=False).returncode:
    skip("this kernel cannot mount XFS with blocks larger than a page")
atexit.register(subprocess.run, ["umount", "-l", disk])
for node in cluster.nodes:
    (disk / node).mkdir()
    (cluster.folder / node).symlink_to(disk / node)
with cluster:
    job = finished_job(cluster, 100)
    cluster.kill(*cluster.nodes)
    cluster.start(*cluster.nodes)
    fault = fetch_fault(cluster, job, 100)
blocks = {struct.unpack_from("I", (disk / node / "chains/journal").read_bytes(), 28)[0] for node in cluster.nodes}
blocks |= {int(volume.suffix[1:] or 0) for volume in disk.glob("*/volumes/*")}
try:
    said = subprocess.run([*map(str, cluster.commands["head0"]), "--dir", disk / "head"], capture_output=True, text=True, timeout=20, check=False).stderr
except subprocess.TimeoutExpired:
    said = "nothing, and ran"
verdict(not fault and blocks == {16384} and "blocks of 16 KiB" in said,
        f"{fault or 'the file is whole'}, the nodes' files are laid out for blocks of {blocks}, and a controller said {said.strip()}")
