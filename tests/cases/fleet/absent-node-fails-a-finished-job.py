#!/usr/bin/env python3
"""One node of two is away for 45 s. On the other, rank 0 sends rank 1 a byte, and both return 0.

The job should succeed, at the latest when the node is back. CONTROL=1 brings it back after 15 s. With NODES=4, three are away.
"""
import os
from pathlib import Path

from rig import Cluster, build, cannot_tell, verdict

program = build(Path(__file__).with_name("one-message.c"))
with Cluster(nodes=int(os.environ.get("NODES", "2"))) as cluster:
    job = cluster.detach("-n", 2, program, "--", 8, 0)
    cluster.call("move", job, "--to", "node0")[0] == 0 or cannot_tell("the job was not moved")
    cluster.kill(*cluster.nodes[1:])
    cluster.call("wait", job, limit=15 if os.environ.get("CONTROL") else 45)
    cluster.start(*cluster.nodes[1:])
    status, _, err = cluster.call("wait", job)
verdict(status == 0, f"the job had status {status}. {err.strip()}")
