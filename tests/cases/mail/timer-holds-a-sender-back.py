#!/usr/bin/env python3
"""A sender must get far ahead of a receiver that waits, with no timeout, for its later message. That takes seconds, unless a timer that repeats makes
the receiver look like one that polls, whose sender gains only 1 MiB a second."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Cluster, build, verdict

program = build(Path(__file__).with_suffix(".c"))
with Cluster(nodes=2) as cluster:
    status, _, err = cluster.call("run", "-n", 2, program, limit=45)
verdict(status == 0, f"the job had status {status} (None is a hang). {err.strip()}")
