#!/usr/bin/env python3
# Expected to fail.
"""A fetch leaves its user's file alone, saves the job's row beside it, and exits with 125.

Trigger: the job published its append in its own folder, and its user has since put a longer file there. With CONTROL=1 that is shorter.
Cause: any file that is long enough is taken to hold the append."""
import os

from rig import SCRATCH, Cluster, missed, verdict

work = SCRATCH / "shared/work"
work.mkdir(parents=True)
(work / "table").write_text("head\n")
os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
with Cluster(nodes=2, cpus=1) as cluster:
    cluster.call("tenant", "set", "default", "--stores", work.parent.as_uri())
    job = cluster.detach("--input=table", "--output", work.as_uri(), "sh", "--", "-c", "echo row >> table", cwd=work)
    cluster.call("wait", job)[0] == 0 or missed("the job failed")
    own = "x\n" if os.environ.get("CONTROL") else "overwritten by mistake\n"
    (work / "table").write_text(own)
    status, out, err = cluster.call("fetch", job, cwd=work)
left = {it.name: it.read_text() for it in work.glob("table*")}
verdict((status, left) == (125, {"table": own, f"table.job-{job}": "head\nrow\n"}), f"the fetch gave {status}, {out!r} and {err[-200:]!r}, and left {left}")
