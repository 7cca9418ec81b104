#!/usr/bin/env python3
"""A job stashes the user's uncommitted edit. Afterwards the edit must be in the file, or else in the repository's stash."""
import subprocess

from change_rig import WORK, write
from rig import Cluster, verdict


def git(*words):
    return subprocess.check_output(["git", *words], cwd=WORK, text=True)


write({"a": "committed\n"})
for line in ("init -q", "config user.name a", "config user.email a@example.org", "add a", "commit -qm first"):
    git(*line.split())
write({"a": "edited\n"})
with Cluster(nodes=2, cpus=1) as cluster:
    status, _, _ = cluster.call("run", "git", "--", "stash", cwd=WORK)
text, stashes = (WORK / "a").read_text(), git("stash", "list")
verdict(text == "edited\n" or stashes, f"run gave {status}, the file has {text!r}, and the stash has {stashes!r}")
