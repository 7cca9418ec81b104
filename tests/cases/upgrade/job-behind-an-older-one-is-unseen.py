#!/usr/bin/env python3
# Expected to fail.
"""Under 0.3.0 a job rewrites `table`, and a second, which leaves no files, runs after it. After the upgrade a third runs after the second.

It should read the new table or fail with the reason, but reads the old one: the catalog forgets what an ended job waited for.
With CONTROL=1 this build runs them all, with the same restart.
"""
import rig
from rig import SCRATCH, Cluster, cannot_tell, verdict
from upgrade_rig import CONTROL, NEW, OLD, restart_as

rig.BIN, folder = NEW if CONTROL else OLD, SCRATCH / "project"
folder.mkdir()
(folder / "table").write_text("stale\n")
with Cluster(nodes=2) as cluster:
    first = cluster.detach("sh", "--", "-c", "echo fresh > table", cwd=folder)
    second = cluster.detach("--after", first, "sh", "--", "-c", ":", cwd=folder)
    cluster.call("wait", second)[0] == 0 or cannot_tell("one of the first jobs failed")
    restart_as(cluster, NEW)
    status, out, err = cluster.call("run", "--after", second, "cat", "--", "table", cwd=folder)
verdict((status, out) == (0, "fresh\n") or (status == 125 and (first in err or second in err)), f"the last job gave {status}, read {out!r} and said {err!r}")
