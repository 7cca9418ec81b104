#!/usr/bin/env python3
"""`results` is a link to the user's folder in /tmp. What a job writes in that folder must come back, or else be refused."""
import tempfile
from pathlib import Path

from change_rig import WORK, texts
from rig import Cluster, verdict

with tempfile.TemporaryDirectory(dir="/tmp") as folder, Cluster(nodes=2, cpus=1) as cluster:
    (WORK / "results").symlink_to(folder)
    status, _, err = cluster.call("run", "bash", "--", "-ec", f"mkdir -p {folder}; echo 42 > results/answer", cwd=WORK)
    found = [*texts().values(), *texts(Path(folder)).values()]
verdict(status != 0 or "42\n" in found, f"run gave {status} and {err!r}, and left {found}")
