#!/usr/bin/env python3
"""A job replaces a table, and one that runs `--after` it reads that. It must get the new table."""
from change_rig import WORK, write
from rig import Cluster, verdict

write({"table": "old\n"})
with Cluster(nodes=2, cpus=1) as cluster:
    first = cluster.detach("bash", "--", "-c", "echo new > table", cwd=WORK)
    status, out, err = cluster.call("run", "--after", first, "bash", "--", "-c", "cat table", cwd=WORK)
verdict((status, out) == (0, "new\n"), f"run gave {status}, {out!r} and {err!r}")
