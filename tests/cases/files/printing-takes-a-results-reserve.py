#!/usr/bin/env python3
"""Storage is kept for one job's result. Another job of its tenant prints into that room, and the result can no longer be delivered."""
from rig import Cluster, cannot_tell, until, verdict

with Cluster() as cluster:
    cluster.call("tenant", "set", "default", "--max-storage", "20MiB")
    job = cluster.detach("--with=seq", "--with=sleep", "bash", "--", "-c", "seq 1500000 > result && echo written; sleep 1000")
    until(lambda: "written" in cluster.call("logs", job)[1], 120) or cannot_tell("the result was not written")
    cluster.call("wait", cluster.detach("seq", "--", 1500000), limit=120)
    cluster.call("cancel", job)
    cluster.call("wait", job)
    status, _, err = cluster.call("fetch", job)
verdict(status == 0, f"fetch had status {status}. {err.strip()}")
