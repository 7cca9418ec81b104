#!/usr/bin/env python3
"""`Get_elements` of a struct, `Alltoallw`, the set operations on groups and other rarer calls answer as the standard says."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Cluster, build, verdict

program = build(Path(__file__).with_suffix(".c"))
with Cluster(nodes=2) as cluster:
    status, _, err = cluster.call("run", "-n", 4, program, limit=120)
verdict(status == 0, f"the job had status {status} {err[-600:]}")
