#!/usr/bin/env python3
# Needs root.
"""A job publishes `A` and `a` in a folder that ignores case. Both must be there, and in any other folder under those names."""
from connector_rig import SHARED, allowing, contents, mounted

# isort: split
from rig import SCRATCH, Cluster, verdict

with mounted(SCRATCH / "export", SHARED / "smb", ignores_case=True) as smb, allowing(Cluster()) as cluster:
    folders = [smb / "out", SHARED / "out"]
    statuses = [cluster.call("run", f"--output={it.as_uri()}", "bash", "--", "-c", "echo 1 > A; echo 2 > a")[0] for it in folders]
    found = [contents(it) for it in folders]
verdict((statuses, found) == ([0, 0], [{"a": "1", "a.thread-0": "2"}, {"A": "1", "a": "2"}]), f"the jobs gave {statuses}, and published {found}")
