#!/usr/bin/env python3
# Needs root.
"""A shared folder answers `fsync` of a folder with EINVAL. A job must still publish there, and end."""
from connector_rig import SHARED, allowing, contents, mounted

# isort: split
from rig import SCRATCH, Cluster, verdict

with mounted(SCRATCH / "export", SHARED, syncs_no_folders=True), allowing(Cluster()) as cluster:
    status = cluster.call("run", f"--output={SHARED.as_uri()}", "bash", "--", "-c", "echo 1 > result", limit=30)[0]
    found = contents(SHARED)
verdict((status, found) == (0, {"result": "1"}), f"the job gave {status}, and published {found}")
