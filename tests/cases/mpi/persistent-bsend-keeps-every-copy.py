#!/usr/bin/env python3
"""A rank that only sends, by `MPI_Bsend_init`, must keep no more copies than its attached buffer would hold."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Cluster, build, verdict

program = build(Path(__file__).with_suffix(".c"))
with Cluster(nodes=2) as cluster:
    status, _, err = cluster.call("run", "-n", 2, "--memory=128MiB", program, "--", *sys.argv[1:], limit=120)
verdict(status == 0, f"the job had status {status} {err[-600:]}")
