#!/usr/bin/env python3
"""A task's result is replaced by a copy with no attributes and another time. Another index then replaces it, as it would a user's own file."""
import os

from rig import Cluster, cannot_tell, verdict
from store_rig import SHARED, allowing

with allowing(Cluster()) as cluster:
    for index in range(2):
        status, _, err = cluster.call("run", f"--array={index}", f"--output={SHARED.as_uri()}/out/", "bash", "--", "-c", "echo $TIDEWATER_INDEX > result")
        status == 0 or cannot_tell(err)
        (SHARED / "copy").write_text((SHARED / "out/result").read_text())
        os.utime(SHARED / "copy", (1e9, 1e9))
        (SHARED / "copy").rename(SHARED / "out/result")
found = {it.name: it.read_text().strip() for it in SHARED.glob("out/res*")}
verdict(len(found) == 2, f"the folder has {found}")
