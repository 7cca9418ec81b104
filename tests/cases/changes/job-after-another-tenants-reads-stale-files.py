#!/usr/bin/env python3
"""The administrator runs a job as one tenant, which rewrites `table` and leaves a large file, and another `--after` it as a second tenant, in the same folder.
The second must find the folder as the first has left it. With its own token, the second tenant must not be able to name the first's job."""
from rig import SCRATCH, Cluster, cannot_tell, verdict

folder, config = SCRATCH / "project", SCRATCH / "large.toml"
folder.mkdir()
(folder / "table").write_text("stale\n")
with Cluster(nodes=2) as cluster:
    for name in "small", "large":
        cluster.call("tenant", "add", name)
    config.write_text(cluster.call("tenant", "token", "large", "--config")[1])
    first = cluster.detach("--tenant=small", "--with=head", "sh", "--", "-c", "echo fresh > table; head -c 40000000 /dev/zero > big", cwd=folder)
    cluster.call("wait", first, limit=120)[0] == 0 or cannot_tell("the first job failed")
    read = ["--after", first, "--with=cat", "--with=wc", "sh", "--", "-c", "cat table; wc -c < big"]
    status, out, err = cluster.call("run", *read, cwd=folder, config=config)
    (status, out) == (125, "") or verdict(False, f"with its own token, the other tenant got {status} and {out!r}")
    status, out, err = cluster.call("run", "--tenant=large", *read, cwd=folder, limit=120)
verdict((status, out) == (0, "fresh\n40000000\n"), f"the later job gave {status}, read {out!r} and said {err!r}")
