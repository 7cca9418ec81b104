#!/usr/bin/env python3
"""A job removes a folder and a link, and changes a link, modes and a time. A later job, or the user, puts each back as it was.
Nothing tells those from what the job began with, but fetching it again must leave them, even if its first fetch withheld a change."""
import subprocess

from change_rig import WORK, differences, fingerprint, write
from rig import Cluster, verdict

BACK = "rm -f kind; mkdir -p gone kind; ln -sfn a link; ln -sfn a latest; chmod 644 file; chmod 755 folder closed; touch -d @1000 made"
JOB = "rmdir gone kind; echo job > kind; rm link; ln -sfn b latest; chmod 600 file; chmod 700 folder; chmod 555 closed; rm doomed; echo job > made"
FLAGS = ["--input=.", *(f"--with={it}" for it in ["chmod", "ln", "mkdir", "rm", "rmdir", "touch"])]

with Cluster(nodes=2, cpus=1) as cluster:
    for way in "job", "user", "withheld":
        folder = WORK / way
        write(dict.fromkeys(["a", "b", "doomed", "file", "folder/x", "closed/x"], "old\n"), folder)
        subprocess.run(BACK, shell=True, cwd=folder, check=True)
        jobs = [cluster.detach(*FLAGS, "sh", "--", "-ec", JOB, cwd=folder)]
        if way == "job":
            jobs.append(cluster.detach(*FLAGS, f"--after={jobs[0]}", "sh", "--", "-ec", BACK, cwd=folder))
        cluster.call("wait", jobs[-1])
        if way == "withheld":
            write({"doomed": "the user's\n"}, folder)
        status, _, err = cluster.call("fetch", jobs[-1], cwd=folder)
        if status != (125 if way == "withheld" else 0) or (folder / "gone").exists() != (way == "job"):
            verdict(False, f"{way}: the first fetch gave {status} and {err!r}")
        subprocess.run(BACK, shell=True, cwd=folder, check=True)
        before = fingerprint(folder)
        cluster.call("fetch", jobs[0], cwd=folder)
        # A result that is missing is brought back, beside whatever has its name.
        if changed := [it for it in differences(before, fingerprint(folder)) if not it.endswith(f".job-{jobs[0]}")]:
            verdict(False, f"{way}: fetching the first job again changed {sorted(changed)}")
verdict(True, "no second fetch undid anything")
