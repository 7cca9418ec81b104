#!/usr/bin/env python3
"""`run --output-dir /tmp` must leave a job's scratch out of the user's /tmp, so that the same command works a second time.

CONTROL=1 names another folder.
"""
import os
import shutil

from rig import SCRATCH, Cluster, missed, verdict

CONTROL = bool(os.environ.get("CONTROL"))
work = SCRATCH / "work"
work.mkdir()
os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
scratch, result = f"/tmp/{SCRATCH.name}-scratch", f"{SCRATCH.name}-result"
words = ["run", "--output-dir", SCRATCH / "out" if CONTROL else "/tmp", "--overwrite", "--with=mkdir", "sh", "--", "-c", f"mkdir {scratch} && echo 1 > {result}"]
with Cluster(nodes=2, cpus=1) as cluster:
    first, second = [cluster.call(*words, cwd=work) for _ in range(2)]
shutil.rmtree(scratch, ignore_errors=True)
if os.path.exists(f"/tmp/{result}"):
    os.remove(f"/tmp/{result}")
first[0] == 0 or missed(f"the first run gave {first}")
verdict(second[0] == 0, f"the second run gave {second}")
