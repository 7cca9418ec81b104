#!/usr/bin/env python3
# Needs root.
"""The known bug K13. One node of two has come back from a reboot without the shared folder. An array's tasks publish a file each.

A task that succeeds should have its file in the folder (D5). Some succeed with that file under the bare mount point, on the node's
own disk. CONTROL=1 leaves the folder mounted.
"""
# Expected to fail.
import os
import subprocess

from rig import Cluster, skip, verdict
from store_rig import CONTROL, SHARED, allowing

TASKS = 30
if os.geteuid():
    skip("it needs root")
cluster = Cluster(nodes=2, cpus=1)
cluster.wrappers["node1"] = ["unshare", "-m"]
with allowing(cluster):
    first = cluster.detach("sleep", "--", "3")
    job = cluster.detach(f"--after={first}", f"--array=1-{TASKS}", f"--output={SHARED.as_uri()}/out", "bash", "--", "-c", "echo 1 > $TIDEWATER_INDEX.txt")
    if not CONTROL:
        subprocess.run(["nsenter", "-m", "-t", str(cluster.running["node1"].pid), "mount", "-t", "tmpfs", "-o", "size=8m", "none", SHARED], check=True)
    cluster.call("wait", job, limit=60)
    succeeded = [task["task"] for task in cluster.listing("jobs", job) if task["state"] == "succeeded"]
missing = [task for task in succeeded if not (SHARED / f"out/{task}.txt").exists()]
verdict(len(succeeded) == TASKS and not missing, f"{len(succeeded)} of {TASKS} tasks succeeded, and the folder lacks the files of {len(missing)} of those")
