#!/usr/bin/env python3
# Expected to fail.
"""A job links a file that already has two names. A later job appends under the new name, and must see that under an old one, or fail."""
import os

from change_rig import WORK, write
from rig import Cluster, verdict

write({"a": "1\n"})
os.link(WORK / "a", WORK / "b")
with Cluster(nodes=2, cpus=1) as cluster:
    first = cluster.detach("--with=ln", "--input=.", "sh", "--", "-c", "ln a c", cwd=WORK)
    status, out, err = cluster.call("run", "--after", first, "sh", "--", "-c", "echo 2 >> c; cat a", cwd=WORK)
verdict(status == 125 or (status, out) == (0, "1\n2\n"), f"the later job gave {status}, {out!r} and {err!r}")
