#!/usr/bin/env python3
"""One node's disk loses pages of checkpoints. A thread is moved to that node and away again up to 120 times. The other copy is always sound, so the job must go on.
With the argument `control` the disk is sound."""
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import SCRATCH, Cluster, build, cannot_tell, until, verdict

program, shim = build(Path(__file__).with_name("checked-table.c")), SCRATCH / "lossy-disk.so"
subprocess.run(["gcc", "-shared", "-fPIC", "-O2", Path(__file__).with_name("lossy-disk.c"), "-o", shim], check=True)
cluster = Cluster(nodes=2)
if not sys.argv[1:]:
    cluster.env["node0"] = {"LD_PRELOAD": str(shim)}
with cluster:
    job = cluster.detach(program)
    until(lambda: "saved" in cluster.call("logs", job)[1], 60) or cannot_tell("the job did not start")
    for turn in range(1, 121):
        for node in ("node1", "node0"):
            cluster.call("move", job, "--to", node, limit=10)
            time.sleep(0.5)
        if (about := cluster.listing("jobs")[0])["exit_status"] is not None:
            break
    verdict(about["exit_status"] is None, f"after {turn} moves to that node the job is {about['state']}. {about['reason'] or ''}")
