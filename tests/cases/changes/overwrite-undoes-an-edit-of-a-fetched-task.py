#!/usr/bin/env python3
"""A user fetches each task of an array, corrects a result, and runs with `--overwrite` a later job that never touches it. The correction must stay.

CONTROL=1 fetches the array as a whole.
"""
import os

from rig import SCRATCH, Cluster, missed, verdict

CONTROL = bool(os.environ.get("CONTROL"))
work = SCRATCH / "work"
work.mkdir()
os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
with Cluster(nodes=2, cpus=1) as cluster:
    array = cluster.detach("--array=0-1", "sh", "--", "-c", "echo raw > part$SLURM_ARRAY_TASK_ID$TIDEWATER_TASK", cwd=work)
    cluster.call("wait", array)
    for name in [array] if CONTROL else [f"{array}_0", f"{array}_1"]:
        cluster.call("fetch", name, cwd=work)[0] == 0 or missed(f"{name} was not fetched")
    part = min(work.iterdir())
    part.write_text("corrected by hand\n")
    status, _, err = cluster.call("run", "--after", array, "--overwrite", "sh", "--", "-c", "echo done > report", cwd=work)
verdict(part.read_text() == "corrected by hand\n", f"run gave {status} and {err!r}, and {part.name} has {part.read_text()!r}")
