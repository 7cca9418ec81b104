#!/usr/bin/env python3
"""A job runs `git stash` in a subfolder of a repository. Its user's edit is undone only if the stash is recorded too, as with `--apply-in`."""
import os
import subprocess

from rig import SCRATCH, Cluster, verdict

top = SCRATCH / "home/project"
(top / "analysis").mkdir(parents=True)
os.environ.update(HOME=str(top.parent), XDG_STATE_HOME=str(SCRATCH / "state"))


def sh(script):
    return subprocess.check_output(script, shell=True, cwd=top, text=True)


sh("git init -q && git config user.name A && git config user.email a@example.org && echo old > analysis/model && git add -A && git commit -qm one")
(top / "analysis/model").write_text("edited\n")
with Cluster(nodes=2, cpus=1) as cluster:
    found = []
    for flags in [], ["--apply-in", top]:
        status, out, err = cluster.call("run", "--input", top, *flags, "git", "--", "stash", cwd=top / "analysis")
        found.append((status, (top / "analysis/model").read_text(), len(sh("git stash list").splitlines())))
verdict(found == [(125, "edited\n", 0), (0, "old\n", 1)], f"the status, the file and the count of stashes were {found}; the last run said {out + err!r}")
