#!/usr/bin/env python3
"""A tenant may store 20 MiB, which is less than a thread writes before it asks for room. Its job writes a result until it gets EDQUOT,
and exits. All that `write` had accepted should be delivered. The job fails, with none of it."""
# Expected to fail.
from rig import SCRATCH, Cluster, verdict

with Cluster(nodes=2, cpus=1) as cluster:
    cluster.call("tenant", "set", "default", "--max-storage", "20MiB")
    status, out, _ = cluster.call("run", "--with=seq", "--with=wc", "bash", "--", "-c", "seq 30000000 > result; wc -c < result", limit=120)
found = sum(it.stat().st_size for it in SCRATCH.glob("result"))
verdict((status, found) == (0, int(out)), f"status {status}, and {found} of {int(out)} bytes came")
