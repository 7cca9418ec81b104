#!/usr/bin/env python3
# Runs alone.
"""`--time` "ends the job ... once it has run for so long". No fault, and healthy disks.

Four ranks poll for ever, with a `checkpoint()` between looks. A limit of 5 s must end them within 15. CONTROL=1 leaves the checkpoints out."""
import time
from pathlib import Path

from queue_common import CONTROL, info
from rig import Cluster, build, verdict

program = build(Path(__file__).with_name("poller.c"))
with Cluster(nodes=3, cpus=1) as cluster:
    job, began = cluster.detach("--time", "5s", "-n", 4, program, "--", 0, int(not CONTROL)), time.time()
    status = cluster.call("wait", job, limit=90)[0]
    took, counted = time.time() - began, info(cluster, job)["running_s"]
verdict(status == 124 and took < 15, f"status {status} after {took:.0f} s, of which {counted:.1f} counted")
