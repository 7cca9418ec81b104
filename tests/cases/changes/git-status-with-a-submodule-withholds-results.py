#!/usr/bin/env python3
"""A job that only asks git for the state of its code has its results applied, in a submodule or a nested worktree too.

Trigger: `git describe --dirty` renews `.git/modules/NAME/index` or `.git/worktrees/NAME/index`. With CONTROL=1 git is not run."""
import os
import subprocess

from rig import SCRATCH, Cluster, verdict

os.environ.update(XDG_STATE_HOME=str(SCRATCH / "state"), HOME=str(SCRATCH / "home"))
subprocess.run(["sh", "-ec", """
mkdir home; export GIT_AUTHOR_NAME=a GIT_COMMITTER_NAME=a EMAIL=a@b
for it in lib top; do git init -q $it; echo old > $it/out; git -C $it add .; git -C $it commit -qm a; done
cd top; git -c protocol.file.allow=always submodule -q add ../lib; git commit -qm b; git worktree add -q tree"""], cwd=SCRATCH, check=True)
script = ("" if os.environ.get("CONTROL") else "git describe --always --dirty; ") + "echo new > out"
got = {}
with Cluster(nodes=2, cpus=1) as cluster:
    for name in ("lib", "tree"):
        work = SCRATCH / "top" / name
        got[name] = cluster.call("run", "--input=../.git", "--with=git", "sh", "--", "-c", script, cwd=work)[0], (work / "out").read_text()
verdict(set(got.values()) == {(0, "new\n")}, f"the statuses and results are {got}")
