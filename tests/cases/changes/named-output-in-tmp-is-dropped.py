#!/usr/bin/env python3
"""A job writes its result in a new folder in /tmp, which `--apply-in` or `--output-dir` names. It must arrive, and scratch beside it must not.

CONTROL=1 makes the folder first.
"""
import os
import tempfile
from pathlib import Path

from rig import SCRATCH, Cluster, verdict

work, found = SCRATCH / "work", {}
work.mkdir()
with Cluster(nodes=2, cpus=1) as cluster:
    for flag in ("--apply-in", "--output-dir"):
        with tempfile.TemporaryDirectory(dir="/tmp") as folder:
            if not os.environ.get("CONTROL"):
                os.rmdir(folder)
            script = f"mkdir -p {folder}; echo 42 > {folder}/result; : > {folder}-scratch"
            status = cluster.call("run", flag, folder, "sh", "--", "-ec", script, cwd=work)[0]
            found[flag] = status, os.listdir(folder) if Path(folder).exists() else None
verdict(all(it == (0, ["result"]) for it in found.values()) and not os.listdir(work), f"statuses and results: {found}; in the working folder: {os.listdir(work)}")
