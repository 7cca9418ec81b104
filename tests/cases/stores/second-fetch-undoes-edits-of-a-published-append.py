#!/usr/bin/env python3
"""A second fetch changes nothing.

Trigger: the job published its append in its own folder, and its user sorted the file after the first fetch. With CONTROL=1 nothing is published.
Cause: a published append was compared at every fetch, and nothing noted that it had arrived."""

import os

from rig import SCRATCH, Cluster, missed, verdict

work = SCRATCH / "shared/work"
work.mkdir(parents=True)
(work / "table").write_text("b\n")
os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
output = [] if os.environ.get("CONTROL") else ["--output", work.as_uri()]
with Cluster(nodes=2, cpus=1) as cluster:
    cluster.call("tenant", "set", "default", "--stores", work.parent.as_uri())
    words = "--input=table", *output, "sh", "--", "-c", "echo a >> table"
    job = cluster.detach(*words, cwd=work)
    cluster.call("wait", job)[0] == 0 or missed("the job failed")
    cluster.call("fetch", job, cwd=work)[0] == 0 or missed("the first fetch failed")
    (work / "table").write_text("a\nb\nmine\n")
    statuses = [
        cluster.call("fetch", *flags, job, cwd=work)[0]
        for flags in ([], ["--overwrite"])
    ]
left = {it.name: it.read_text() for it in work.glob("table*")}
verdict(
    (statuses, left) == ([0, 0], {"table": "a\nb\nmine\n"}),
    f"the fetches gave {statuses}, and left {left}",
)
