#!/usr/bin/env python3
"""Four ranks each write a result of 7 MB, which fits their tenant's 20 MiB, but all four do not. Each write should be refused or delivered.
The job fails as it delivers them."""
# Expected to fail.
from rig import Cluster, verdict

with Cluster(nodes=2, cpus=1) as cluster:
    cluster.call("tenant", "set", "default", "--max-storage", "20MiB")
    status, _, err = cluster.call("run", "-n", 4, "--with=seq", "--with=sleep", "bash", "--", "-c", "seq 1000000 > result; sleep 5", limit=120)
verdict(status == 0, f"status {status}: {err[-200:]!r}")
