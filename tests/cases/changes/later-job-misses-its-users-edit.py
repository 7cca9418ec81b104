#!/usr/bin/env python3
"""A job writes a table and ends. Its user, who has not fetched it, then edits the table. A job that runs after the first must read that edit,
as it would natively and as a fetch keeps it, or fail."""
from change_rig import WORK, write
from rig import Cluster, verdict

write({"table": "old\n"})
with Cluster(nodes=2, cpus=1) as cluster:
    first = cluster.detach("sh", "--", "-c", "echo job > table", cwd=WORK)
    cluster.call("wait", first)
    write({"table": "the user's\n"})
    status, out, err = cluster.call("run", f"--after={first}", "cat", "--", "table", cwd=WORK)
verdict((status, out) == (0, "the user's\n") or (status, out) == (125, ""), f"status {status}, {out!r} and {err!r}")
