#!/usr/bin/env python3
"""A job renames a folder with a link to a disk that is not mounted now. The link must still say what it did."""
import os

from change_rig import WORK
from rig import SCRATCH, Cluster, verdict

target = str(SCRATCH / "unmounted/ref.fa")
(WORK / "old").mkdir()
(WORK / "old/ref").symlink_to(target)
with Cluster(nodes=2, cpus=1) as cluster:
    status, _, err = cluster.call("run", "bash", "--", "-ec", "mv old new", cwd=WORK)
found = [os.readlink(it) for it in WORK.glob("*/*") if it.is_symlink()]
verdict(found == [target], f"run gave {status} and {err!r}, and left links to {found}")
