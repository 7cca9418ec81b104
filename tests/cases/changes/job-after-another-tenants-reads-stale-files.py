#!/usr/bin/env python3
"""The administrator runs a job as one tenant, which rewrites `table`, and another `--after` it as a second tenant, in the same folder.
The second must neither read the first's result nor apply it, and `run` must say that it will not see it."""
from rig import SCRATCH, Cluster, cannot_tell, verdict

folder = SCRATCH / "project"
folder.mkdir()
(folder / "table").write_text("old\n")
with Cluster(nodes=2) as cluster:
    for name in "small", "large":
        cluster.call("tenant", "add", name)
    first = cluster.detach("--tenant=small", "sh", "--", "-c", "echo new > table", cwd=folder)
    cluster.call("wait", first, limit=120)[0] == 0 or cannot_tell("the first job failed")
    status, out, err = cluster.call("run", "--tenant=large", "--after", first, "cat", "--", "table", cwd=folder, limit=120)
table = (folder / "table").read_text()
verdict((status, out, table) == (0, "old\n", "old\n") and f"job {first} is tenant small's" in err, f"the later job gave {status}, read {out!r}, left {table!r} and said {err!r}")
