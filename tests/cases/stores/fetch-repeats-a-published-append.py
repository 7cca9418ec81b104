#!/usr/bin/env python3
"""Two jobs publish in their own working folder, and each adds a row to its table. The `fetch` that `run` advises adds neither again."""
import os
import re

from rig import SCRATCH, Cluster, missed, verdict

work = SCRATCH / "shared/project"
work.mkdir(parents=True)
os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
rows = ["first", "second"]
(work / "table").write_text("head\n")
jobs = []
with Cluster(nodes=2, cpus=1) as cluster:
    cluster.call("tenant", "set", "default", "--stores", work.parent.as_uri())
    for row in rows:
        (work / f"{row}.in").write_text(f"{row}\n")
        status, _, err = cluster.call("run", "--output", work.as_uri(), "sh", "--", "-c", f"cat {row}.in >> table && rm {row}.in", cwd=work)
        advice = re.search(r"`tidewater fetch (\w+)` applies it here", err)
        status == 0 and advice or missed(f"the job gave {status} and {err!r}")
        jobs.append(advice[1])
    statuses = [cluster.call("fetch", it, cwd=work)[0] for it in jobs]
table = (work / "table").read_text().split()
names = [it for it in os.listdir(work) if not it.startswith(".tidewater-table.before-")]
verdict((statuses, table, names) == ([0, 0], ["head", *rows], ["table"]), f"the fetches gave {statuses}, the table is {table}, and the folder has {names}")
