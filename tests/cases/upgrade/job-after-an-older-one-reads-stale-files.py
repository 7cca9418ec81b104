#!/usr/bin/env python3
"""Under 0.3.0 a job rewrites `table`. After the upgrade another runs `--after` it, and must read the new table or fail with the reason.

One that runs after a job with no files just runs. With CONTROL=1 this build runs them all, with the same restart.
"""
import rig
from rig import SCRATCH, Cluster, cannot_tell, verdict
from upgrade_rig import CONTROL, NEW, OLD, restart_as

rig.BIN, folder = NEW if CONTROL else OLD, SCRATCH / "project"
folder.mkdir()
(folder / "table").write_text("stale\n")
with Cluster(nodes=2) as cluster:
    first = cluster.detach("sh", "--", "-c", "echo fresh > table", cwd=folder)
    idle = cluster.detach("sh", "--", "-c", ":", cwd=folder)
    all(cluster.call("wait", it)[0] == 0 for it in [first, idle]) or cannot_tell("one of the first jobs failed")
    restart_as(cluster, NEW)
    status, out, err = cluster.call("run", "--after", first, "cat", "--", "table", cwd=folder)
    if (plain := cluster.call("run", "--after", idle, "cat", "--", "table", cwd=folder))[:2] != (0, "stale\n"):
        verdict(False, f"the job after one with no files gave {plain}")
verdict((status, out) == (0, "fresh\n") or (status == 125 and first in err), f"the later job gave {status}, read {out!r} and said {err!r}")
