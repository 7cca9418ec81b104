#!/usr/bin/env python3
"""A job moves a folder up, so that the user's link in it would lead out of the working folder. The link must have one of its names, and `run` fail unless that is the new one."""
import os

from change_rig import WORK, write
from rig import Cluster, verdict

write({"a": "a\n", "d/e/b": "b\n"})
(WORK / "d/e/up").symlink_to("../../a")
with Cluster(nodes=2, cpus=1) as cluster:
    status, _, err = cluster.call("run", "mv", "--", "d/e", "t", cwd=WORK)
found = {it: os.readlink(WORK / it) for it in ("d/e/up", "t/up") if (WORK / it).is_symlink()}
verdict((status, found) in [(0, {"t/up": "../../a"}), (125, {"d/e/up": "../../a"})], f"run gave {status} and {err!r}, and left {found}")
