#!/usr/bin/env python3
"""As cache-takes-another-jobs-memory.py, but the file stays open. The second job is refused, because a cache gives way only to its own thread."""
# Expected to fail.
from file_steps import await_line, start
from rig import Cluster, verdict

with Cluster(nodes=2, cpus=1) as cluster:
    cluster.call("tenant", "set", "default", "--max-memory", "300MiB")
    await_line(cluster, start(cluster, "write /tmp/table 300 linger /tmp/table 2000"), "lingering")
    status = cluster.call("wait", start(cluster, "allocate 150"))[0]
verdict(status == 0, f"the second job had status {status}")
