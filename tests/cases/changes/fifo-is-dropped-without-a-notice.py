#!/usr/bin/env python3
"""A FIFO that a job leaves is not delivered, so a notice must name it. One in /tmp is scratch, and needs none."""
from change_rig import WORK
from rig import SCRATCH, Cluster, verdict

with Cluster(nodes=2, cpus=1) as cluster:
    status, _, err = cluster.call("run", "mkfifo", "--", "left-behind", f"/tmp/{SCRATCH.name}-fifo", cwd=WORK)
verdict(status == 0 and 'the FIFO "left-behind"' in err, f"the job gave {status} and {err!r}")
