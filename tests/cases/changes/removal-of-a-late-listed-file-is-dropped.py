#!/usr/bin/env python3
"""A job removes one file and protects another, in a folder that is listed late. Both were edited after its submission.
They must stay as they are, and `run` must say so.

CONTROL=1 has the folder listed at submission.
"""
import os
import signal
import subprocess

from change_rig import HOME, WORK, texts, write
from rig import BIN, Cluster, cannot_tell, until, verdict

folder, names = HOME / "results/run", ["lock", "table"]
write(dict.fromkeys(names, "old\n"), folder)
flags = ["--apply-in=../results", *([f"--input={folder}"] if os.environ.get("CONTROL") else [])]
with Cluster(nodes=2, cpus=1) as cluster:
    cluster.signal(signal.SIGSTOP, *cluster.nodes)
    run = subprocess.Popen([BIN, "run", *flags, "sh", "--", "-ec", f"rm {folder}/lock; chmod 600 {folder}/table"], cwd=WORK, text=True,
                           stdin=subprocess.DEVNULL, stderr=subprocess.PIPE, env=os.environ | {"TIDEWATER_CONFIG": str(cluster.config)})
    if not until(lambda: cluster.listing("jobs"), 90):
        cannot_tell("the job was not submitted")
    write(dict.fromkeys(names, "edited\n"), folder)
    cluster.signal(signal.SIGCONT, *cluster.nodes)
    err = run.communicate()[1]
is_told = all(f"{name} has changed since" in err for name in names)
is_kept = texts(folder) == dict.fromkeys(names, "edited\n") and (folder / "table").stat().st_mode & 0o777 == 0o644
verdict(run.returncode == 125 and is_told and is_kept, f"run gave {run.returncode} and {err!r}, and left {texts(folder)}")
