#!/usr/bin/env python3
"""A job renames a folder in which all may write, but remove only their own files. It must keep that mode."""
import stat

from change_rig import WORK
from rig import Cluster, verdict

(WORK / "old").mkdir()
(WORK / "old").chmod(0o1777)
with Cluster(nodes=2, cpus=1) as cluster:
    status, _, _ = cluster.call("run", "mv", "--", "old", "new", cwd=WORK)
mode = stat.S_IMODE((WORK / "new").stat().st_mode)
verdict((status, mode) == (0, 0o1777), f"run gave {status}, and the mode is {mode:o}")
