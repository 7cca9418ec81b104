#!/usr/bin/env python3
# Needs root.
"""A job of 10 s has `--time 27s`. The disk of one of its holders hangs for 25 s, while the job waits in `checkpoint()`.

"While any thread waits for a node, a disk ..., only CPU time counts". CONTROL=1 leaves the disk alone.
"""
import subprocess
import time
from pathlib import Path

from operator_rig import CONTROL, enter_own_mounts, mount_disk
from rig import Cluster, build, cannot_tell, until, verdict

enter_own_mounts()
cluster, program = Cluster(), build(Path(__file__).with_name("saver.c"))
for node in cluster.nodes:
    mount_disk(cluster.folder / node, "400M")
with cluster:
    job = cluster.detach("--time", "27s", program)
    until(lambda: cluster.listing("jobs", job)[0]["progress"], 60) or cannot_tell("the job did not start")
    disk = cluster.folder / cluster.listing("threads", job)[0]["holders"][-1]
    if not CONTROL:
        subprocess.run(["fsfreeze", "-f", disk], check=True)
        try:
            time.sleep(25)
        finally:
            subprocess.run(["fsfreeze", "-u", disk], check=True)
    status, _, err = cluster.call("wait", job)
verdict(status == 0, f"the job had status {status}. {err.strip()}")
