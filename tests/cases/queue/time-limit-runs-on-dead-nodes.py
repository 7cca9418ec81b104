#!/usr/bin/env python3
"""A short job is placed on a node that has just died. Its wait must not count against `--time`, since it has not run."""
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from batch_jobs import TASK, info
from rig import Cluster, verdict

with Cluster() as cluster:
    cluster.kill(*cluster.nodes)
    job = cluster.detach("--time", "2s", TASK, "--", "say", 0)
    time.sleep(4)
    cluster.start(*cluster.nodes)
    status, found = cluster.call("wait", job)[0], info(cluster, job)
verdict(status == 0, f"status {status}, after {found['running_s']:.1f} s of running and {found['cpu_seconds']} s of CPU")
