#!/usr/bin/env python3
"""A thread has written 100 MiB under a limit of 200 MiB, and "keeps storage for the part that is in its memory" (PROGRAMS.md, Files).
The controller restarts. A second job writes until EDQUOT. The first is cancelled, and must deliver its file. With CONTROL=1 nothing restarts."""
import time

from limit_rig import CONTROL, WRITER
from rig import SCRATCH, Cluster, cannot_tell, until, verdict

with Cluster(nodes=2, cpus=1) as cluster:
    cluster.call("tenant", "set", "default", "--max-storage", "200MiB")
    job = cluster.detach(WRITER, "--", "stay", 100)
    if until(lambda: cluster.call("logs", job)[1], 60) != "100\n":
        cannot_tell("the large result was not accepted")
    time.sleep(2)  # Its last chunks are committed.
    if not CONTROL:
        cluster.kill("head0")
        cluster.start("head0")
    cluster.call("health", "--wait")
    other = cluster.detach(WRITER, "--", "plain", 1000)
    print("the second job gave", cluster.call("wait", other)[0], "and wrote", cluster.call("logs", other)[1].strip(), "MiB")
    cluster.call("cancel", job)
    status = cluster.call("wait", job)[0]
    (folder := SCRATCH / "fetched").mkdir()
    fetched = cluster.call("fetch", job, cwd=folder)[0]
sizes = {it.name: it.stat().st_size for it in folder.iterdir()}
verdict(sizes == {"result": 100 << 20, "summary": 5}, f"the first job gave {status}, and its fetch {fetched} and {sizes}")
