#!/usr/bin/env python3
"""A job with `--output` writes a result, and renames an input that no longer fits in its tenant's storage. Either the rename must be refused,
or all be delivered. The exit must not be refused the room for a copy. CONTROL=1 renames nothing."""
import os

from rig import SCRATCH, Cluster, verdict
from store_rig import CONTROL, SHARED, allowing

(SCRATCH / "reads").write_bytes(os.urandom(10 << 20))
with allowing(Cluster(nodes=2)) as cluster:
    cluster.call("tenant", "set", "default", "--max-storage", "20MiB")
    script = f"echo 42 > result; {'true' if CONTROL else 'mv reads reads.done'}; exit 0"
    job = cluster.detach("--input=reads", "--with=mv", f"--output={SHARED.as_uri()}/out/", "bash", "--", "-c", script)
    status = cluster.call("wait", job)[0]
    err = cluster.call("logs", job)[2]
    fetched = cluster.call("fetch", job, "--output-dir", SCRATCH / "fetched")[0]
published, came = ([it.name for it in folder.glob("*")] for folder in (SHARED / "out", SCRATCH / "fetched"))
verdict(status == 0 and "result" in published, f"status {status}, {published} are published, and `fetch` gave {fetched} and {came}. {' '.join(err.split())[:200]}")
