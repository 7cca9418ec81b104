#!/usr/bin/env python3
# Needs root.
"""A job that reads 21 MiB by URL starts on a node whose disk is already full. It must get its bytes."""
from connector_rig import SHARED, allowing, need_root

# isort: split
import hashlib
import os
import subprocess

from rig import SCRATCH, Cluster, cannot_tell, verdict

need_root()
data, cluster = os.urandom(21 << 20), Cluster(nodes=1)
(SHARED / "data").write_bytes(data)
SHELL = [f"--input={SHARED.as_uri()}/data", "--with=md5sum", "--with=sleep", "bash", "--", "-c"]
disk = cluster.folder / "node0"
disk.mkdir()
cluster.commands["node0"].append("--single-machine")
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "none", disk], check=True)
try:
    with allowing(cluster):
        # It keeps the program on the node.
        cluster.detach(*SHELL, "sleep 600")
        # Each job's view lists /tmp, which others change. The node stores the last one's in the room of this job's files.
        (SCRATCH / "spare").write_bytes(os.urandom(64 << 10))
        if cluster.call("run", "--input=spare", *SHELL, "true")[0] != 0:
            cannot_tell("no job runs")
        subprocess.run(["dd", "if=/dev/zero", "bs=64k", f"of={disk}/other"], capture_output=True, check=False)
        status, out, err = cluster.call("run", *SHELL, "md5sum data", limit=45)
finally:
    subprocess.run(["umount", "-l", disk], check=False)
verdict((status, out) == (0, f"{hashlib.md5(data).hexdigest()}  data\n"), f"the job gave {status}, {out!r} and {err[-200:]!r}")
