#!/usr/bin/env python3
"""A job moves the user's only copy of a file into their folder in /tmp. Some copy must be left on their machine."""
import tempfile
from pathlib import Path

from change_rig import WORK, texts, write
from rig import Cluster, verdict

write({"reads": "only copy\n"})
with tempfile.TemporaryDirectory(dir="/tmp") as folder, Cluster(nodes=2, cpus=1) as cluster:
    status, _, err = cluster.call("run", "bash", "--", "-ec", f"mkdir -p {folder}; mv reads {folder}/", cwd=WORK)
    found = [*texts().values(), *texts(Path(folder)).values()]
verdict("only copy\n" in found, f"run gave {status} and {err!r}, and left {found}")
