#!/usr/bin/env python3
"""The working folder has a named pipe. `find -type f` must leave it out, or else fail."""
import os

from change_rig import WORK, write
from rig import Cluster, verdict

write({"a": "x\n"})
os.mkfifo(WORK / "pipe")
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, _ = cluster.call("run", "find", "--", ".", "-type", "f", cwd=WORK)
verdict(status != 0 or out == "./a\n", f"run gave {status} and {out!r}")
