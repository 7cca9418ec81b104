#!/usr/bin/env python3
"""A tenant gets a limit on storage after its job has begun, so no write is refused. The delivery must be, and the tenant stay within its limit."""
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
    stored = sum(it.stat().st_size for it in (cluster.folder / "head0/output").iterdir())
verdict(status == 125 and "--max-storage" in err and stored <= 12 << 20, f"the job had status {status}, with {stored} bytes stored. {err.strip()}")
