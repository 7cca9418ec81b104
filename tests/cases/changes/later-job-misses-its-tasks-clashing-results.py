#!/usr/bin/env python3
# Expected to fail.
"""A job that runs after an array must find `count.task-*`, if each task wrote `count`. CONTROL=1 fetches the array first."""
import os

from rig import SCRATCH, Cluster, missed, verdict

work = SCRATCH / "work"
work.mkdir()
os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
SUM = "shopt -s nullglob; sum=0; for it in count.task-*; do sum=$((sum + $(<$it))); done; echo $sum"
with Cluster(nodes=2, cpus=1) as cluster:
    array = cluster.detach("--array=1-3", "sh", "--", "-c", "echo $TIDEWATER_INDEX > count", cwd=work)
    if cluster.call("wait", array)[0] != 0:
        missed("the first job has not succeeded")
    if os.environ.get("CONTROL"):
        cluster.call("fetch", array, cwd=work)
    status, out, _ = cluster.call("run", "--after", array, "bash", "--", "-c", SUM, cwd=work)
verdict(status == 125 or out == "6\n", f"run gave {status} and the sum {out!r}, and the folder has {sorted(os.listdir(work))}")
