#!/usr/bin/env python3
"""A job writes a result until it gets EDQUOT, and exits. All that `write` had accepted must be delivered, within the tenant's limit,
and the job must end with its own status. The same goes for a job that is cancelled after the refusal."""
import subprocess

from file_steps import await_line
from rig import SCRATCH, Cluster, verdict

LIMIT = 100 << 20
SCRIPT = "seq 30000000 > result; wc -c < result; echo refused; sleep $0"
right = subprocess.check_output(["seq", "30000000"])
with Cluster(nodes=2, cpus=1) as cluster:
    for tenant, pause, expected in ("exits", 0, 0), ("cancelled", 600, 130):
        cluster.call("tenant", "add", tenant, "--max-storage", "100MiB")
        job = cluster.detach("--tenant", tenant, "--with=seq", "--with=wc", "--with=sleep", "bash", "--", "-c", SCRIPT, pause)
        await_line(cluster, job, "refused")
        if pause:
            cluster.call("cancel", job)
        status, _, err = cluster.call("wait", job)
        written = int(cluster.call("logs", job)[1].split()[0])
        cluster.call("fetch", job, "--output-dir", SCRATCH / tenant)
        found = b"".join(it.read_bytes() for it in SCRATCH.glob(f"{tenant}/result"))
        stored = next(it["storage_bytes"] for it in cluster.listing("tenant", "list") if it["name"] == tenant)
        if status != expected or found != right[:written] or not LIMIT - (4 << 20) <= stored <= LIMIT:
            verdict(False, f"{tenant}: status {status}, {len(found)} of {written} bytes came, and {stored} are stored: {err.strip()[-200:]}")
verdict(True, "all that was written was delivered, within the limit")
