#!/usr/bin/env python3
# Needs root.
"""A folder that its user has made writable since the submission stays so, if the job only wrote in a file there.

Trigger: it was read-only at the submission. With CONTROL=1 it was writable all along.
Cause: the thread delivered the folder with its old mode, and the fetch took `u+w` for the work of one that was killed."""

import os
import shutil
import subprocess

from rig import BIN, SCRATCH, Cluster, missed, skip, verdict

if os.geteuid():
    skip("it needs another user")
USER, CONTROL, work = 54321, os.environ.get("CONTROL"), SCRATCH / "home/work"
(work / "fixed").mkdir(parents=True)
(work / "fixed/status").write_text("old\n")
(work / "fixed").chmod(0o755 if CONTROL else 0o555)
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
    first = call("run", "--detach", "sh", "--", "-c", "echo new > fixed/status")[1]
    call("wait", first)[0] == 0 or missed("the job failed")
    (work / "fixed").chmod(0o755)
    got = call("run", "--after", first, "sh", "--", "-c", "echo more > fixed/other")
mode = (work / "fixed").stat().st_mode & 0o777
verdict(
    (got[0], mode) == (0, 0o755), f"the later job gave {got}, and left mode {mode:o}"
)
