#!/usr/bin/env python3
"""A tenant gets a limit on storage after its job has begun, so no write is refused. All must be delivered, and the tenant may then store no more."""
import subprocess
from pathlib import Path

from rig import SCRATCH, Cluster, cannot_tell, until, verdict

cluster, shim, hold = Cluster(), SCRATCH / "held-output.so", SCRATCH / "hold"
subprocess.run(["gcc", "-shared", "-fPIC", "-O2", Path(__file__).resolve().parents[1] / "promises/held-output.c", "-o", shim], check=True)
cluster.env["head0"] = {"LD_PRELOAD": str(shim), "HOLD": str(hold), "HELD": "head0/output/"}
with cluster:
    hold.touch()
    job = cluster.detach("--with=seq", "bash", "--", "-c", "seq 3000000 > result")
    until(lambda: "cannot be stored" in cluster.call("jobs")[1], 120) or cannot_tell("no delivery began")
    cluster.call("tenant", "set", "default", "--max-storage", "12MiB")
    hold.unlink()
    status, _, err = cluster.call("wait", job, limit=120)
    fetched = cluster.call("fetch", job)[0]
    refused, _, why = cluster.call("run", "--with=seq", "bash", "--", "-c", "seq 1000 > more", limit=120)
is_whole = fetched == 0 and (SCRATCH / "result").read_bytes() == subprocess.check_output(["seq", "3000000"])
is_bound = refused != 0 and "--max-storage" in why and not any(it.stat().st_size for it in SCRATCH.glob("more"))
verdict(status == 0 and is_whole and is_bound, f"the job had status {status}, its fetch {fetched} and the next job {refused}. {err.strip()} {why.strip()}")
