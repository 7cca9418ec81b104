#!/usr/bin/env python3
"""The user has a list in /tmp, which a script reads by its path and through a link. The job must read it or fail, and not take it for absent."""
import tempfile
from pathlib import Path

from change_rig import WORK, write
from rig import Cluster, verdict

with tempfile.TemporaryDirectory(dir="/tmp") as folder, Cluster(nodes=2, cpus=1) as cluster:
    write({"failed": "s1\n"}, Path(folder))
    (WORK / "qc").symlink_to(folder)
    scripts = [f"if grep -q s1 {it}/failed; then echo reject; else echo accept; fi" for it in (folder, "qc")]
    answers = [cluster.call("run", "bash", "--", "-c", it, cwd=WORK)[:2] for it in scripts]
verdict(all(status == 125 or out == "reject\n" for status, out in answers), f"the runs gave {answers}")
