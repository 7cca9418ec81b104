#!/usr/bin/env python3
"""A tenant has 300 MiB of memory. Its program writes a file of 300 MiB, reads a few thousand places in it, closes it, and then allocates
150 MiB. PROGRAMS.md says that random use takes up to 256 MiB only "if that is free", so the allocation should succeed. It gets ENOMEM,
because the cache of a closed file's clean chunks has taken the quota and never gives it back (N7, N10).

CONTROL=1 allocates first, and reads afterwards."""
# Expected to fail.
import os

from file_steps import start
from rig import Cluster, verdict

with Cluster(nodes=2, cpus=1) as cluster:
    cluster.call("tenant", "set", "default", "--max-memory", "300MiB")
    steps = ["peek /tmp/table 2000", "allocate 150"]
    job = start(cluster, " ".join(["write /tmp/table 300", *(reversed(steps) if os.environ.get("CONTROL") else steps)]))
    status = cluster.call("wait", job, limit=150)[0]
    verdict(status == 0, f"the job had status {status}: {cluster.call('logs', job)[2].strip()!r}")
