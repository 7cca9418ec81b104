#!/usr/bin/env python3
"""Two ranks reserve all of a quota of 400 MiB. One sends 80 MiB, which borrows its reserve, and then asks for 190 MiB. That must be refused
while the message lies unread, and granted if it is read."""
from pathlib import Path

from queue_common import must
from rig import Cluster, build, verdict

NEEDS = build(Path(__file__).with_name("needs.c"), "-pthread")
with Cluster(nodes=2, cpus=1) as cluster:
    must(cluster, "tenant", "set", "default", "--max-memory", "400MiB")
    receivers = "hold-mib 190 if-rank 1 sleep-ms 40000", "receive 1"
    steps = "piece-kib 81920 if-rank 1 {} if-rank 0 send 1 if-rank 0 sleep-ms 1000 if-rank 0 hold-mib 190"
    statuses = [cluster.call("run", "--queue", "-n", 2, "--reserve", "200MiB", NEEDS, "--", *steps.format(it).split(), limit=90)[0] for it in receivers]
verdict(statuses == [3, 0], f"the statuses were {statuses}, where 3 is a refusal")
