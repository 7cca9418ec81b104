#!/usr/bin/env python3
"""The user has one file under two names. A job removes one and appends through the other, so only that must be left."""
import os

from change_rig import WORK, texts, write
from rig import Cluster, verdict

write({"a": "old\n"})
os.link(WORK / "a", WORK / "b")
with Cluster(nodes=2, cpus=1) as cluster:
    status, _, err = cluster.call("run", "bash", "--", "-ec", "rm a; echo new >> b", cwd=WORK)
verdict((status, texts()) == (0, {"b": "old\nnew\n"}), f"run gave {status} and {err!r}, and left {texts()}")
