#!/usr/bin/env python3
# Expected to fail.
"""A script that makes itself a fresh `/job`, as one written for a container does, leaves its user's files alone.

Trigger: `rm -rf /job; mkdir -p /job`. With CONTROL=1 there is no `rm`.
Cause: every call takes `/job` for the working folder."""
import os

from rig import SCRATCH, Cluster, verdict

work = SCRATCH / "work"
(work / "sub").mkdir(parents=True)
for name in ("raw", "sub/raw"):
    (work / name).write_text("only copy\n")
os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
script = ("" if os.environ.get("CONTROL") else "rm -rf /job; ") + "mkdir -p /job; echo 1 > /job/out"
with Cluster(nodes=2, cpus=1) as cluster:
    status, _, err = cluster.call("run", "--with=rm", "--with=mkdir", "sh", "--", "-c", script, cwd=work)
verdict((work / "raw").exists() and (work / "sub/raw").exists(), f"run gave {status} and {err!r}, and left {sorted(os.listdir(work))}")
