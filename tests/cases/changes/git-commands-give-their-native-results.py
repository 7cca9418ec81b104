#!/usr/bin/env python3
"""Jobs make a repository, commit, branch, stash and pack in it. Each must leave what its native run does.

A job that writes a hook or a setting which git would obey, or that commits while the user does too, must not have status 0."""
import os
import shutil
import subprocess

from change_rig import HOME, WORK, differences, fingerprint, write
from rig import Cluster, skip, verdict

if not shutil.which("git"):
    skip("there is no git")
FIXED = "export GIT_CONFIG_NOSYSTEM=1 GIT_AUTHOR_DATE='@1000000000 +0000' GIT_COMMITTER_DATE='@1000000000 +0000'; "
STEPS = [
    "git init -q -b main; git config user.name a; git config user.email a@example.org; git add .; git commit -qm first",
    "echo 2 > a; git mv b c; git commit -qam second; git tag v; git checkout -qb other",
    "echo 3 > a; git stash -q; git branch -m other renamed; git pack-refs --all",
]
STATE = "set +e; git fsck 2>&1; git status --porcelain -b; git for-each-ref; git reflog --all; git stash list; git ls-files -s; cat .git/config; ls -A . .git"


def natively(script, folder):
    return subprocess.run(["bash", "-ec", FIXED + script], cwd=folder, capture_output=True, text=True, check=True).stdout


def run(script, *flags):
    return cluster.call("run", *flags, "bash", "--", "-ec", FIXED + script, cwd=WORK, limit=120)


os.environ.pop("XDG_CONFIG_HOME", None)
for folder in WORK, HOME / "native":
    write({"a": "1\n", "b": "b\n"}, folder)
with Cluster(nodes=2, cpus=1) as cluster:
    for step in STEPS:
        natively(step, HOME / "native")
        said, wanted = run(step), natively(STATE, HOME / "native")
        if said[0] != 0 or natively(STATE, WORK) != wanted:
            verdict(False, f"{step!r} gave {said}, and left {os.listdir(WORK)} with {natively(STATE, WORK)!r} for {wanted!r}")

    before = fingerprint(WORK)
    said = run("git status --porcelain", "--array=0-1")
    if said[0] != 0 or differences(before, fingerprint(WORK)):
        verdict(False, f"git status gave {said}, and changed {differences(before, fingerprint(WORK))}")

    for order in "echo 'touch planted' > .git/hooks/post-commit", "git config core.fsmonitor 'touch planted'":
        wanted = natively(STATE, WORK)
        said = run(f"git rm -q a; git commit -qm third; {order}")
        shutil.rmtree(WORK / "_.git", ignore_errors=True)
        if said[0] != 125 or natively(STATE, WORK) != wanted or (WORK / ".git/hooks/post-commit").exists():
            verdict(False, f"{order!r} gave {said}, and left {natively(STATE, WORK)!r} for {wanted!r}")

    job = cluster.detach("--input=.", "--with=git", "bash", "--", "-ec", FIXED + "git commit -q --allow-empty -m theirs", cwd=WORK)
    ended = cluster.call("wait", job)
    natively("git commit -q --allow-empty -m mine", WORK)
    fetched = cluster.call("fetch", job, cwd=WORK)
last = natively("git log -1 --format=%s", WORK)
verdict((ended[0], fetched[0], last) == (0, 125, "mine\n"), f"rival commits gave {ended} and {fetched}, and left {last!r}")
