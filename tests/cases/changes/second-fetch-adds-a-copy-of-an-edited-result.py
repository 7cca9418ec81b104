#!/usr/bin/env python3
# Expected to fail.
"""A second `fetch` must add no copy of a result that a later job has rewritten. CONTROL=1 leaves the rewriting out."""
import os

from rig import SCRATCH, Cluster, missed, verdict

work = SCRATCH / "work"
work.mkdir()
os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
with Cluster(nodes=2, cpus=1) as cluster:
    first = cluster.detach("sh", "--", "-c", "echo 1 > table", cwd=work)
    if cluster.call("wait", first)[0] != 0:
        missed("the first job has not succeeded")
    cluster.call("fetch", first, cwd=work)
    cluster.call("run", "--after", first, "sh", "--", "-c", "true" if os.environ.get("CONTROL") else "echo 2 > table", cwd=work)
    status, _, err = cluster.call("fetch", first, cwd=work)
verdict(os.listdir(work) == ["table"], f"fetch gave {status} and {err!r}, and left {os.listdir(work)}")
