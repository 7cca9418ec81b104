#!/usr/bin/env python3
"""Of two nodes, one is drained, and then replaced by an empty one. The other's copy of a suspended job's checkpoint has just rotted. `drain` must have that read back
and mended before it returns, so that the job can still finish."""
import time
from pathlib import Path

from rig import Cluster, build, cannot_tell, verdict

program = build(Path(__file__).with_name("ring.c"))
with Cluster(nodes=2) as cluster:
    job = cluster.detach("-n", 2, "--recovery", "thread", program, "--", 300, 20)
    time.sleep(1)
    cluster.call("suspend", job)[0] == 0 or cannot_tell("the job was not suspended")
    time.sleep(25)  # By now scrubs are far apart.
    heap = cluster.folder / "node1/chains/heap"
    with heap.open("r+b") as file:
        file.write(b"?" * heap.stat().st_size)
    drained, _, said = cluster.call("drain", "node0")
    drained == 0 or verdict(False, f"`drain` had status {drained}: {said}")
    cluster.kill("node0")
    cluster.wipe("node0")
    cluster.start("node0")
    cluster.call("resume", job)
    status, _, err = cluster.call("wait", job, limit=90)
    verdict(status == 0, f"the job had status {status}: {err.strip()}")
