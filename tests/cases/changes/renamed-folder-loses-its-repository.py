#!/usr/bin/env python3
"""A job renames a folder that holds a repository. Its `.git` must stay with its files."""
from change_rig import WORK, texts, write
from rig import Cluster, verdict

files = {"main.c": "int x;\n", ".git/HEAD": "ref: refs/heads/main\n", ".git/objects/ab/cd": "blob\n"}
write(files, WORK / "old")
with Cluster(nodes=2, cpus=1) as cluster:
    status, _, _ = cluster.call("run", "bash", "--", "-ec", "mv old new", cwd=WORK)
verdict(texts(WORK / ("old" if status else "new")) == files, f"run gave {status}, and left {sorted(texts())}")
