#!/usr/bin/env python3
# Expected to fail.
"""Under 0.3.0 an array's two tasks publish `result` and `result.task-1`. The array is run again with new data, and this time task 1 ends first.
The cluster is upgraded before both tasks, or between them. Either way the folder must hold just the two new results, as it does with either release alone.

A stale one stays in sight, with status 0, and a job that reads the folder counts it. 0.3.0 gave each task its earlier name, by its mark. For its arrays this
build ignores the marks and names by order (`first_keeps_name`), but calls `hide_other_name` only from V4 on, and assumes that the first task has the plain name.
With CONTROL=1 the cluster restarts as 0.3.0, and with CONTROL=new this build runs it all.
"""
import os

import rig
from rig import SCRATCH, Cluster, build, missed, until, verdict
from upgrade_rig import BARRIER, CONTROL, NEW, OLD, restart_as

rig.BIN = NEW if os.environ.get("CONTROL") == "new" else OLD
SHARED, barrier = SCRATCH / "shared", build(BARRIER)
SHARED.mkdir()


def array(name, script):
    return cluster.detach("--array=0-1", f"--output={(SHARED / name).as_uri()}", f"--with={barrier}", "--with=sleep", "bash", "--", "-c", script)


def results(name):
    return {it.name: it.read_text().strip() for it in sorted(SHARED.glob(f"{name}/result*"))}


def quota(size):
    cluster.call("tenant", "set", "default", "--max-memory", size)


with Cluster(nodes=2) as cluster:
    cluster.call("tenant", "set", "default", "--stores", SHARED.as_uri())
    quota("128MiB")
    names = ["before", "between"]
    for name in names:
        first = cluster.detach("--array=0-1%1", f"--output={(SHARED / name).as_uri()}", "sh", "--", "-c", "echo old $TIDEWATER_INDEX > result")
        cluster.call("wait", first)[0] == 0 or missed("the first run failed")
    write = "echo new $TIDEWATER_INDEX > result"
    jobs = [array("before", f"barrier; ((TIDEWATER_INDEX)) || sleep 8; {write}"), array("between", f"((TIDEWATER_INDEX)) || barrier; {write}")]
    cluster.call("wait", f"{jobs[1]}_1")[0] == 0 or missed("task 1 did not end")
    until(lambda: cluster.call("logs", jobs[0])[1].count("at the barrier") == 2, 90) or missed("the tasks did not start")
    restart_as(cluster, rig.BIN if CONTROL else NEW)
    quota("8GiB")
    all(cluster.call("wait", it, limit=120)[0] == 0 for it in jobs) or missed("the second run failed")
found = {name: results(name) for name in names}
verdict(all(sorted(it.values()) == ["new 0", "new 1"] for it in found.values()), f"both arrays succeeded, and left {found}")
