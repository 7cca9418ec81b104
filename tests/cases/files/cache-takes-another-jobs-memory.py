#!/usr/bin/env python3
"""A tenant has 300 MiB. One job reads a large file at random, closes it and sleeps. Another then allocates 150 MiB, which should succeed,
since a cache takes only what is free."""
from file_steps import await_line, start
from rig import Cluster, verdict

with Cluster(nodes=2, cpus=1) as cluster:
    cluster.call("tenant", "set", "default", "--max-memory", "300MiB")
    await_line(cluster, start(cluster, "write /tmp/table 300 peek /tmp/table 2000 say read sleep 600"), "read")
    status = cluster.call("wait", start(cluster, "allocate 150"))[0]
verdict(status == 0, f"the second job had status {status}")
