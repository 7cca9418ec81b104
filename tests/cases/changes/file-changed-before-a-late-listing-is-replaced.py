#!/usr/bin/env python3
"""The user edits two files after submitting a job, and before it has looked into their folder. The job removes one and replaces the other.

Both have changed since the submission, so both must be kept."""
import os
import subprocess

from change_rig import WORK, texts, write
from rig import BIN, Cluster, cannot_tell, verdict

write({f"big/{nth}": "" for nth in range(11000)})
with Cluster(nodes=2, cpus=1) as cluster:
    run = subprocess.Popen([BIN, "run", "bash", "--", "-ec", "echo begun; sleep 5; rm big/1; echo job > big/2"], cwd=WORK, text=True,
                           stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, env=os.environ | {"TIDEWATER_CONFIG": str(cluster.config)})
    if run.stdout.readline() != "begun\n":
        cannot_tell("the job did not begin")
    write({"big/1": "mine\n", "big/2": "mine\n"})
    status = run.wait(60)
found = {name: text for name, text in texts().items() if text}
verdict(found.get("big/1") == found.get("big/2") == "mine\n", f"run gave {status}, and left {found}")
