#!/usr/bin/env python3
"""A tenant may store 100 MiB. One of its jobs writes a scratch file that nearly fills that, deletes it, and sleeps. A second job then writes a result,
which fits. It must succeed, whether the result is small enough for the controllers or goes to the nodes' disks."""
from file_steps import await_line, fetches_whole, start
from rig import Cluster, verdict

with Cluster(nodes=2, cpus=1) as cluster:
    cluster.call("tenant", "set", "default", "--max-storage", "100MiB")
    for mib in 30, 70:
        sleeper = start(cluster, "write /tmp/scratch 120 remove /tmp/scratch say removed sleep 300")
        await_line(cluster, sleeper, "removed")
        job = start(cluster, f"write result {mib}")
        status, _, err = cluster.call("wait", job, limit=120)
        is_whole, said = fetches_whole(cluster, job, mib)
        status == 0 and is_whole or verdict(False, f"the job of {mib} MiB had status {status}: {err.strip()!r}; {said}")
        cluster.call("cancel", "--force", sleeper)
        cluster.call("rm", sleeper, job)
    verdict(True, "the deleted file failed neither job")
