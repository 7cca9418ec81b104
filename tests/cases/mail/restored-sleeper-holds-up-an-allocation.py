#!/usr/bin/env python3
# Expected to fail.
"""As old-crash-hangs-an-allocation.py, but the restored receiver only sleeps. With no crash (CONTROL=1) the allocation is soon refused."""
import os
from pathlib import Path

from rig import Cluster, build, cannot_tell, until, verdict

program = build(Path(__file__).with_name("old-crash-hangs-an-allocation.c"))
with Cluster() as cluster:
    cluster.call("tenant", "set", "default", "--max-memory", "100MiB")
    job = cluster.detach("-n", 2, "--recovery", "thread", program, "--", 100_000)
    for rank in 0, 1:
        cluster.call("move", job, "--rank", rank, "--to", f"node{rank}")
    until(lambda: "saved" in cluster.call("logs", job)[1], 60) or cannot_tell("the receiver did not start")
    if not os.environ.get("CONTROL"):
        cluster.kill("node1")
        cluster.start("node1")
    verdict(until(lambda: "done" in cluster.call("logs", job)[1], 70), f"the job waits for {cluster.listing('jobs')[0]['waiting']}")
