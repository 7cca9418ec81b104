#!/usr/bin/env python3
# Needs root.
"""A job is about to read an input by URL when other files fill its node's disk. Two idle nodes have room.

Bad disks should stop no job (F14, D1). But the node cannot cache a range, which counts as trouble with the store. The thread is
neither moved nor given its bytes, so it waits for as long as that one disk is full. CONTROL=1 leaves the disk its room.
"""
# Expected to fail.
import os
import subprocess
import sys

if os.geteuid() == 0 and not os.environ.get("HAS_OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, __file__], os.environ | {"HAS_OWN_MOUNTS": "1"})

from rig import Cluster, cannot_tell, skip, until, verdict
from store_rig import CONTROL, SHARED, about, allowing

if os.geteuid():
    skip("it needs root")
(SHARED / "in.txt").write_text("ACGT\n")
cluster = Cluster()
for node in cluster.nodes:
    (cluster.folder / node).mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "none", cluster.folder / node], check=True)
try:
    with allowing(cluster):
        job = cluster.detach(f"--input={SHARED.as_uri()}/in.txt", "--with=sleep", "--with=cat", "bash", "--", "-c", "echo began >&2; sleep 5; cat in.txt")
        if not until(lambda: "began" in cluster.call("logs", job)[2], 30):
            cannot_tell("the job did not start")
        home = cluster.listing("threads", job)[0]["node"]
        if not CONTROL:
            subprocess.run(["dd", "if=/dev/zero", "bs=64k", f"of={cluster.folder / home}/other"], capture_output=True, check=False)
        status, why, out = cluster.call("wait", job, limit=120)[0], about(cluster, job).get("waiting"), cluster.call("logs", job)[1]
finally:
    subprocess.run(["umount", "-l", *(cluster.folder / node for node in cluster.nodes)], check=False)
verdict((status, out) == (0, "ACGT\n"), f"within 120 s the job gave {status} and {out!r}, saying {why!r}")
