#!/usr/bin/env python3
"""A script that logs through `tee` exits with 3, or is killed, while two of its processes compute for ever.

The job must end, with that status and with its last line."""
from rig import Cluster, verdict

SCRIPT = "exec > >(tee /dev/null); for _ in 1 2; do (while :; do :; done) & done; echo why; "
with Cluster(nodes=2, cpus=1, memory="2GiB") as cluster:
    runs = [cluster.call("run", "--with", "tee", "bash", "--", "-c", SCRIPT + end, limit=120) for end in ("exit 3", "kill $$")]
verdict([run[:2] for run in runs] == [(3, "why\n"), (143, "why\n")] and all("were ended" in run[2] for run in runs), f"{runs}")
