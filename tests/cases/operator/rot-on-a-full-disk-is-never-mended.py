#!/usr/bin/env python3
# Needs root.
"""A disk has 40 MiB free, which is just under its reserve, when one chunk on it rots. That must be made again, which takes no
room, since the slot is written over. With CONTROL=1 the disk is not filled."""
import shutil
import time

from operator_rig import (
    CONTROL,
    enter_own_mounts,
    fill,
    finished_job,
    mount_disk,
    wait_until_up,
)
from rig import Cluster, verdict

enter_own_mounts()
cluster = Cluster(nodes=2, cpus=1)
for node in cluster.nodes:
    mount_disk(cluster.folder / node, "400M")
with cluster:
    finished_job(cluster, 64)
    time.sleep(10)  # Its checkpoints are freed.
    cluster.kill("node0")
    if not CONTROL:
        fill(cluster.folder / "node0", 40)
    with next((cluster.folder / "node0/volumes").iterdir()).open("r+b") as volume:
        volume.seek(5 << 20)
        volume.write(b"rotten")
    cluster.start("node0")
    wait_until_up(cluster, "node0")
    status = cluster.call("health", "--wait", limit=120)[0]
    is_rotten = any(b"rotten" in it.read_bytes() for it in (cluster.folder / "node0/volumes").iterdir())
    free = shutil.disk_usage(cluster.folder / "node0").free >> 20
    verdict(status == 0 and not is_rotten, f"`health --wait` gave {status}, and the copy is {'rotten' if is_rotten else 'sound'}, with {free} MiB free")
