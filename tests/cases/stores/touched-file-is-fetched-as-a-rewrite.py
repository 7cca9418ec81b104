#!/usr/bin/env python3
# Expected to fail.
"""Tasks with `--output` only touch a small input. Fetching must leave no copies of it, as a native run leaves none.

Cause: a touched marker is delivered as a written file, to `fetch` as well as to the store. CONTROL=1 leaves `--output` out.
"""
import os

from stores_rig import SCRATCH, SHARED, Cluster, allowing, verdict

os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
flags, work = [] if os.environ.get("CONTROL") else [f"--output={SHARED.as_uri()}/"], SCRATCH / "work"
work.mkdir()
(work / "config").write_text("1\n")
with allowing(Cluster(nodes=2, cpus=1)) as cluster:
    job = cluster.detach(*flags, "--array=0-2", "--input=config", "touch", "--", "config", cwd=work)
    cluster.call("wait", job)
    status = cluster.call("fetch", job, cwd=work)[0]
verdict((status, os.listdir(work)) == (0, ["config"]), f"fetch gave {status}, and left {sorted(os.listdir(work))}")
