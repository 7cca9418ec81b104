#!/usr/bin/env python3
"""A job writes a result, and then prints until its tenant's storage is full. It must fail and say why, and still deliver the result."""
import subprocess

from rig import SCRATCH, Cluster, verdict

with Cluster(nodes=2, cpus=1) as cluster:
    cluster.call("tenant", "set", "default", "--max-storage", "20MiB")
    job = cluster.detach("--with=seq", "bash", "--", "-c", "seq 1500000 > result; seq 100000000")
    status, _, err = cluster.call("wait", job, limit=120)
    cluster.call("fetch", job, limit=120)
    stored = cluster.listing("tenant", "list")[0]["storage_bytes"]
is_whole = [it.read_bytes() for it in SCRATCH.glob("result")] == [subprocess.check_output(["seq", "1500000"])]
is_bound = status == 125 and "--max-storage" in err and 19 << 20 <= stored <= 20 << 20
verdict(is_whole and is_bound, f"status {status}, {stored} bytes are stored, and the result is {'whole' if is_whole else 'lost'}: {err[-200:]!r}")
