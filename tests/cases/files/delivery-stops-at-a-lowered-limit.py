#!/usr/bin/env python3
"""A tenant's limit on storage is lowered after its job has written a result. The delivery must be refused, and the tenant stay within its limit."""
from rig import Cluster, cannot_tell, until, verdict

with Cluster() as cluster:
    cluster.call("tenant", "set", "default", "--max-storage", "1GiB")
    job = cluster.detach("--with=seq", "--with=sleep", "bash", "--", "-c", "seq 3000000 > result && echo written; sleep 1000")
    until(lambda: "written" in cluster.call("logs", job)[1], 120) or cannot_tell("the result was not written")
    cluster.call("tenant", "set", "default", "--max-storage", "12MiB")
    cluster.call("cancel", job)
    ended, (status, _, err) = cluster.call("wait", job)[0], cluster.call("fetch", job)
    stored = sum(it.stat().st_size for it in (cluster.folder / "head0/output").iterdir())
verdict(ended == 130 and status != 0 and stored <= 12 << 20, f"the job had status {ended}, and fetch {status}, with {stored} bytes stored. {err.strip()}")
