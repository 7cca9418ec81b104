#!/usr/bin/env python3
"""Two ranks reserve all of a quota of 400 MiB, and pass 80 MiB, which borrows from that. Each must then still get 190 MiB."""
from pathlib import Path

from queue_common import must
from rig import Cluster, build, verdict

NEEDS = build(Path(__file__).with_name("needs.c"), "-pthread")
with Cluster(nodes=2, cpus=1) as cluster:
    must(cluster, "tenant", "set", "default", "--max-memory", "400MiB")
    steps = "piece-kib 81920 if-rank 1 receive 1 if-rank 0 send 1 hold-mib 190"
    status, _, errors = cluster.call("run", "-n", 2, "--reserve", "200MiB", NEEDS, "--", *steps.split(), limit=90)
verdict(status == 0, f"the job ended with {status}: {errors.strip()}")
