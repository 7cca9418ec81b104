"""One copy of a suspended job's checkpoint has just rotted. `health --wait` says that a machine may be lost, and the other holder is replaced by an empty one.
The job should still finish. With CONTROL=1 nothing rots."""
# Expected to fail.
import os
import time
from pathlib import Path

from rig import Cluster, build, cannot_tell, until, verdict

program = build(Path(__file__).with_name("ring.c"))
with Cluster(nodes=2) as cluster:
    job = cluster.detach("-n", 2, "--recovery", "thread", program, "--", 750, 20)
    until(lambda: cluster.call("logs", job)[1], 60) or cannot_tell("the job did not start")
    cluster.call("suspend", job)[0] == 0 or cannot_tell("the job was not suspended")
    time.sleep(25)  # By now scrubs are far apart.
    if not os.environ.get("CONTROL"):
        heap = cluster.folder / "node1/chains/heap"
        with heap.open("r+b") as file:
            file.write(b"?" * heap.stat().st_size)
    safe, said, _ = cluster.call("health", "--wait")
    safe == 0 or verdict(False, f"`health` had status {safe}: {said}")
    cluster.kill("node0")
    cluster.wipe("node0")
    cluster.start("node0")
    cluster.call("resume", job)
    status, _, err = cluster.call("wait", job, limit=90)
    verdict(status == 0, f"the job had status {status}: {' '.join(err.split())}")
