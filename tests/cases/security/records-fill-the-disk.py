#!/usr/bin/env python3
"""Under a quota of 64 MiB, 32 ranks in turn are saved with 12 MiB of mail. Their checkpoints should take no more than four times the quota on a disk.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_suffix(".c"))
with Cluster(nodes=2, cpus=2) as cluster:
    cluster.call("tenant", "add", "small", "--max-memory", "64MiB")
    job = cluster.detach("--tenant", "small", "-n", 32, "--recovery", "thread", "--checkpoint-every", "never", program)

    def disk_mib():
        return sum(file.stat().st_blocks for file in (cluster.folder / "node0").rglob("heap")) >> 11

    def saved():
        return cluster.call("logs", job)[1].count("saved")

    until(lambda: disk_mib() > 256 or saved() == 32, 30)
    if disk_mib() <= 256 and saved() < 32:
        cannot_tell(f"only {saved()} ranks were saved")
    verdict(disk_mib() <= 256, f"the checkpoints of {saved()} ranks take {disk_mib()} MiB")
