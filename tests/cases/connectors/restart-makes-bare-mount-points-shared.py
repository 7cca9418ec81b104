#!/usr/bin/env python3
# Needs root.
"""The nodes have come up without the shared folder. An array finishes, and rightly waits to publish. The controller is restarted.

A node publishes only on a file system that is known to be shared, and until then the job waits (STORES.md). But the old leader's
probes are left on the nodes' own disks, and the new one, whose probes have the same names, takes those for witnesses. All tasks
succeed, with their files under the bare mount points. CONTROL=1 does not restart the controller.
"""
from connector_rig import CONTROL, SHARED, allowing, need_root, on_machine, seeing

# isort: split
import time

from rig import SCRATCH, Cluster, cannot_tell, until, verdict

TASKS = 100
need_root()
cluster = Cluster()
cluster.wrappers = {node: seeing(SCRATCH / f"disk-of-{node}") for node in cluster.nodes}


def astray():
    return len(list(SCRATCH.glob("disk-of-*/out/*.txt")))


with allowing(cluster):
    job = cluster.detach(f"--array=1-{TASKS}", f"--output={SHARED.as_uri()}/out", "bash", "--", "-c", "echo 1 > $TIDEWATER_INDEX.txt")
    if not until(lambda: str(cluster.listing("jobs", job)).count("no two nodes") >= TASKS // 2, 20):
        cannot_tell("the tasks do not wait for the folder")
    restarts = 0
    while not CONTROL and restarts < 3 and not astray():
        # A crash at any time may do it. This one comes while some task's probe is out.
        deadline = time.time() + 6
        while not any(SCRATCH.glob("disk-of-*/out/*.partial")) and time.time() < deadline:
            pass
        cluster.running["head0"].kill()
        cluster.kill("head0")
        cluster.start("head0")
        restarts += 1
        until(astray, 8)
    time.sleep(6)
    for node in cluster.nodes:
        on_machine(cluster, node, "umount", "-l", SHARED)
    status = cluster.call("wait", job, limit=15)[0]
published = len(list(SHARED.glob("out/*.txt")))
verdict(not astray(), f"after {restarts} restarts the array gave {status}, with {published} files in the shared folder and {astray()} on the nodes' own disks")
