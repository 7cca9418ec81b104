#!/usr/bin/env python3
"""A fetch is killed as it renames a whole file into its place. The next must finish the job, and leave nothing else in the folder."""
import os
import subprocess

from change_rig import WORK, write
from rig import BIN, Cluster, cannot_tell, verdict

KILLED = ["strace", "-f", "-o", "/dev/null", "-P", WORK, "-e", "trace=renameat,renameat2", "-e", "inject=renameat,renameat2:signal=KILL"]
write({"old": "before\n"})
with Cluster(nodes=2, cpus=1) as cluster:
    for script, name in ("echo after > old", "old"), ("echo after > new", "new"):
        job = cluster.detach("--input=.", "bash", "--", "-c", script, cwd=WORK)
        cluster.call("wait", job)
        subprocess.run([*KILLED, BIN, "fetch", job], cwd=WORK, env=os.environ | {"TIDEWATER_CONFIG": str(cluster.config)}, capture_output=True, check=False)
        if not list(WORK.glob(".tidewater-*")):
            cannot_tell(f"the fetch of {name} was not killed at its rename")
        status, _, err = cluster.call("fetch", job, cwd=WORK)
        left = list(WORK.glob(".*"))
        if (status, (WORK / name).read_text(), left) != (0, "after\n", []):
            verdict(False, f"the next fetch of {name} gave {status} and {err!r}, and left {left}")
verdict(True, "each second fetch cleared up after the first")
