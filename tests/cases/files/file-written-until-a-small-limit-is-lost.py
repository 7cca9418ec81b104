#!/usr/bin/env python3
"""A tenant may store less than a thread keeps of its files in memory. Its job writes a result until it gets EDQUOT, and exits.
All that `write` had accepted must be delivered, and that must be most of the room that was left."""
from rig import SCRATCH, Cluster, verdict

with Cluster(nodes=2, cpus=1) as cluster:
    for mib in 20, 8, 40:
        tenant = f"lab{mib}"
        cluster.call("tenant", "add", tenant, "--max-storage", f"{mib}MiB")
        script = f"seq 30000000 > {tenant}; wc -c < {tenant}"
        status, out, err = cluster.call("run", "--tenant", tenant, "--with=seq", "--with=wc", "bash", "--", "-c", script, limit=120)
        found = sum(it.stat().st_size for it in SCRATCH.glob(tenant))
        stored = next(it["storage_bytes"] for it in cluster.listing("tenant", "list") if it["name"] == tenant)
        if (status, f"{found}\n") != (0, out) or not mib - 4 << 20 <= stored <= mib << 20:
            verdict(False, f"with {mib} MiB: status {status}, {found} of {out!r} bytes came, and {stored} are stored. {err[-200:]!r}")
verdict(True, "all that was written was delivered")
