#!/usr/bin/env python3
"""One of three nodes' disks loses pages of checkpoints, and a thread is moved to it again and again. Once it has lost a few copies, the thread's
checkpoints must go to the other two, even while the thread runs there."""
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import SCRATCH, Cluster, build, cannot_tell, until, verdict

program, shim = build(Path(__file__).with_name("checked-table.c")), SCRATCH / "lossy-disk.so"
subprocess.run(["gcc", "-shared", "-fPIC", "-O2", Path(__file__).with_name("lossy-disk.c"), "-o", shim], check=True)
cluster = Cluster(nodes=3)
cluster.env["node0"] = {"LD_PRELOAD": str(shim)}
with cluster:
    job = cluster.detach("--checkpoint-every", "1s", program)
    until(lambda: "saved" in cluster.call("logs", job)[1], 60) or cannot_tell("the job did not start")
    for turn in range(12):
        for node, seconds in ("node1", 0.1), ("node0", 2.5):
            cluster.call("move", job, "--to", node, limit=10)
            time.sleep(seconds)
    lost = cluster.log("node0").count("a checkpoint on this disk is corrupt")
    lost >= 3 or cannot_tell(f"the disk was found to have lost only {lost} copies")
    health, thread = cluster.call("health", "--wait", limit=20)[0], cluster.listing("threads", job)[0]
    verdict("node0" not in thread["holders"] and health == 0,
            f"node0 has lost {lost} copies. The thread is on {thread['node']}, its holders are {thread['holders']}, and `health` gave {health}")
