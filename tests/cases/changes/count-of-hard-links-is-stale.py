#!/usr/bin/env python3
# Expected to fail.
"""A job removes one of a file's two names. The other must then have one link."""
import os

from change_rig import WORK, write
from rig import Cluster, verdict

write({"a": "1\n"})
os.link(WORK / "a", WORK / "b")
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call("run", "sh", "--", "-c", "rm b; stat -c %h a", cwd=WORK)
verdict((status, out) == (0, "1\n"), f"the job gave {status}, {out!r} and {err!r}")
