#!/usr/bin/env python3
"""A thread has written a result of 140 MiB under a limit of 160 MiB, and most of it is stored. It "keeps storage for the part that is in its
memory" (PROGRAMS.md, Files). A second job of the tenant then writes 25 MiB, and should get EDQUOT. The first is cancelled, and must
deliver its file. With CONTROL=1 there is no second job."""
from limit_rig import CONTROL, WRITER
from rig import SCRATCH, Cluster, cannot_tell, until, verdict

with Cluster(nodes=2, cpus=1) as cluster:
    cluster.call("tenant", "set", "default", "--max-storage", "160MiB")
    job = cluster.detach(WRITER, "--", "stay", 140)
    if until(lambda: cluster.call("logs", job)[1], 60) != "140\n":
        cannot_tell("the large result was not accepted")
    if not CONTROL:
        other = cluster.detach(WRITER, "--", "plain", 25)
        print("the second job gave", cluster.call("wait", other)[0], "and wrote", cluster.call("logs", other)[1].strip(), "MiB")
    cluster.call("cancel", job)
    status, _, why = cluster.call("wait", job)
    (folder := SCRATCH / "fetched").mkdir()
    fetched = cluster.call("fetch", job, cwd=folder)[0]
sizes = {it.name: it.stat().st_size for it in folder.iterdir()}
verdict(sizes == {"result": 140 << 20, "summary": 5}, f"fetch gave {fetched} and {sizes}; the job gave {status}: {' '.join(why.split())[:250]}")
