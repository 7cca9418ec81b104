#!/usr/bin/env python3
"""Four tasks each fit a quota of 400 MiB alone, so all should succeed. Each takes 90 MiB, and later 60 MiB more. Nothing is
known of their size, so all start. They then wait for one another, until one gives way."""
from file_steps import start
from rig import Cluster, verdict

with Cluster(nodes=2, cpus=2) as cluster:
    cluster.call("tenant", "set", "default", "--max-memory", "400MiB")
    status, _, err = cluster.call("wait", start(cluster, "allocate 90 sleep 3 allocate 60", "--array", "0-3"))
verdict(status == 0, f"status {status}: {err.strip()!r}")
