#!/usr/bin/env python3
"""Arrays that were accepted must not make another job's write fail, when no storage limit is set (N10, N11, Q2).

A job is running. Its tenant submits three arrays of a million tasks, which wait for that job, and cancels them before any task has started.
The job then writes a file of 100 MiB. It should succeed, since the disks have room and the tenant has no limit. The write gets EDQUOT.
CONTROL=1 submits two such arrays."""
# Expected to fail.
from queue_common import CONTROL, STEPS, must
from rig import SCRATCH, Cluster, verdict

with Cluster(nodes=2, cpus=1) as cluster:
    job = cluster.detach(STEPS, "--", "sleep-ms", 8000, "write-kib", 100 << 10)
    for _ in range(2 if CONTROL else 3):
        refused, array, _ = cluster.call("run", "--detach", "--after", job, "--array", "1-1000000", STEPS)
        if not refused:
            must(cluster, "cancel", array.strip())
    status = cluster.call("wait", job, limit=120)[0]
    cluster.call("fetch", job, "--output-dir", SCRATCH / "files")
    sizes = [it.stat().st_size for it in SCRATCH.glob("files/out.*")]
    found = f"status {status}, files of {sizes} bytes: {cluster.call('logs', job)[2].strip()!r}"
verdict(status == 0 and sizes == [100 << 20], found)
