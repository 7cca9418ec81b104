#!/usr/bin/env python3
# Needs root.
"""A shared folder fills up while a job publishes, so the administrator moves it to a larger volume, at the same path on all nodes.

The job should then go on. It waits for ever for the old file system. So its user gives it up with `cancel --force` and `rm`,
and runs it again. That job waits too, for the 7 days that the first one's upload is kept on record, and no command clears that.
CONTROL=1 grows the old volume instead.
"""
from connector_rig import CONTROL, SHARED, about, allowing, need_root

# isort: split
import subprocess

from rig import Cluster, cannot_tell, until, verdict


def start():
    return cluster.detach(f"--output={SHARED.as_uri()}/out", "--with=head", "bash", "--", "-c", "head -c 3M /dev/urandom > result")


need_root()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "none", SHARED], check=True)
try:
    with allowing(Cluster()) as cluster:
        first = start()
        if not until(lambda: "No space left" in str(about(cluster, first)), 15):
            cannot_tell("the folder did not fill up")
        subprocess.run(["mount", "-o", "remount,size=16m", SHARED] if CONTROL else ["umount", "-l", SHARED], check=True)
        (SHARED / "out").mkdir(exist_ok=True)
        statuses = [cluster.call("wait", first, limit=12)[0]]
        cluster.call("cancel", "--force", first)
        cluster.call("rm", first)
        second = start()
        statuses.append(cluster.call("wait", second, limit=15)[0])
        why = [it for it in about(cluster, second).values() if "publish" in str(it)]
finally:
    subprocess.run(["umount", "-lq", SHARED], check=False)
verdict(statuses == [0, 0], f"the job and its rerun gave {statuses}, where None is a hang: {why}")
