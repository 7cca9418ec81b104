#!/usr/bin/env python3
# Expected to fail.
"""A FIFO that a job leaves must arrive, or be named in a notice."""
from change_rig import WORK
from rig import Cluster, verdict

with Cluster(nodes=2, cpus=1) as cluster:
    status, _, err = cluster.call("run", "mkfifo", "--", "left-behind", cwd=WORK)
verdict((WORK / "left-behind").is_fifo() or "left-behind" in err, f"the job gave {status} and {err!r}")
