#!/usr/bin/env python3
"""A job and its user both use one repository, and one of them runs `git gc`. No commit of the user's may drop out of its branches."""
import os
import subprocess

from change_rig import WORK
from rig import Cluster, verdict

GIT = "git -c user.name=a -c user.email=a@b"
START = f"git init -q -b main; echo 1 | tee f > g; git add .; {GIT} commit -qm one; git branch old; git gc -q"
# What the user does before the job, what the job does, and what the user does meanwhile.
STORIES = {
    "user-packs": ("", f"echo 2 > f; {GIT} commit -qam job", f"echo 2 > g; {GIT} commit -qam mine; git gc -q"),
    "job-packs": (f"git checkout -qb topic; echo 2 > g; {GIT} commit -qam mine; git checkout -q main", "git pack-refs --all", "git branch -qD old"),
}
os.environ.update(GIT_CONFIG_NOSYSTEM="1", PATH="/usr/bin:/bin")


def shell(script, folder):
    return subprocess.check_output(["sh", "-ec", script], cwd=folder, text=True)


lost = {}
with Cluster(nodes=2, cpus=1) as cluster:
    for name, (before, in_job, meanwhile) in STORIES.items():
        (folder := WORK / name).mkdir()
        shell(f"{START}; {before}", folder)
        job = cluster.detach("--input=.", "--with=git", "--input=/usr/lib/git-core", "--env=GIT_CONFIG_NOSYSTEM=1", "sh", "--", "-ec", in_job, cwd=folder)
        assert (waited := cluster.call("wait", job))[0] == 0, waited
        shell(meanwhile, folder)
        status = cluster.call("fetch", job, cwd=folder)[0]
        if "mine" not in shell("git log --branches --format=%s", folder):
            lost[name] = status
verdict(not lost, f"the user's commit is on no branch after these stories, whose fetches gave: {lost}")
