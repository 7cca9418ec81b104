#!/usr/bin/env python3
# Needs root.
"""The shared folder is unmounted on all nodes for a few seconds, as after a power cut. Meanwhile the turn of an `--after` array comes.

If a folder in the tenant's list is not mounted, the job waits and says so. But the nodes list their bare mount points, and every
task fails for good with 125, "does not exist". The folder was mounted at submission. CONTROL=1 leaves out `--after`: the array then
meets the same outage, waits, and succeeds.
"""
from connector_rig import CONTROL, SHARED, allowing, mounted, on_machine, seeing

# isort: split
import time

from rig import SCRATCH, Cluster, verdict

cluster = Cluster()
with mounted(SCRATCH / "export", SCRATCH / "nfs") as nfs:
    (nfs / "in.txt").write_text("data\n")
    cluster.wrappers = {node: seeing(nfs) for node in cluster.nodes}
    with allowing(cluster):
        first = cluster.detach("sleep", "--", "4")
        after, script = ([], "sleep 4; cat in.txt") if CONTROL else ([f"--after={first}"], "cat in.txt")
        job = cluster.detach(*after, "--array=0-3", f"--input={SHARED.as_uri()}/in.txt", "--with=cat", "--with=sleep", "bash", "--", "-c", script)
        for node in cluster.nodes:
            on_machine(cluster, node, "umount", "-l", SHARED)
        cluster.call("wait", first)
        time.sleep(4)
        for node in cluster.nodes:
            on_machine(cluster, node, "mount", "--bind", nfs, SHARED)
        status, _, err = cluster.call("wait", job, limit=30)
verdict(status == 0, f"the array gave {status}, with {err[-250:]!r}")
