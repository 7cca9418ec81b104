#!/usr/bin/env python3
# Needs root.
"""A fetch succeeds if the job has published its append there, and nobody has changed it.

Trigger: its folder belongs to the nodes' user, who made it. With CONTROL=1 it is given to the job's user.
Cause: the copy to compare it with was downloaded into that folder."""

import os
import shutil
import subprocess

from rig import BIN, SCRATCH, Cluster, missed, skip, verdict

if os.geteuid():
    skip("it needs another user")
USER, CONTROL, work = 54321, os.environ.get("CONTROL"), SCRATCH / "home/work"
work.mkdir(parents=True)
for path in work.parent, *work.parent.rglob("*"):
    os.chown(path, USER, USER)
SCRATCH.chmod(0o755)
program = shutil.copy(BIN, SCRATCH)


def call(*words):
    done = subprocess.run(
        [program, *words],
        cwd=work,
        user=USER,
        group=USER,
        extra_groups=[],
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        check=False,
        timeout=120,
        env={
            "HOME": str(work.parent),
            "PATH": "/usr/bin:/bin",
            "TIDEWATER_CONFIG": config,
        },
    )
    return done.returncode, done.stdout.strip(), done.stderr


with Cluster(nodes=2, cpus=1) as cluster:
    config = shutil.copy(cluster.config, work.parent)
    os.chown(config, USER, USER)
    cluster.call("tenant", "set", "default", "--stores", work.parent.as_uri())
    script = "mkdir logs; echo row >> logs/table"
    job = call(
        "run",
        "--detach",
        "--with=mkdir",
        "--output",
        work.as_uri(),
        "sh",
        "--",
        "-c",
        script,
    )[1]
    call("wait", job)[0] == 0 or missed("the job failed")
    if CONTROL:
        os.chown(work / "logs", USER, USER)
    got = call("fetch", job)
verdict(got[0] == 0, f"the fetch gave {got}")
