#!/usr/bin/env python3
"""Twelve ranks each send 2 MiB to every other and then receive, in a quota of 128 MiB, so the job can never go on. Once it is stuck, ranks are
moved with their mail. The quota that they leave behind is kept for that mail, and is too little for it. The job must still fail, and name the quota."""
from pathlib import Path

from rig import Cluster, build, cannot_tell, until, verdict

program = build(Path(__file__).with_name("exchange.c"))
with Cluster(nodes=3) as cluster:
    cluster.call("tenant", "add", "small", "--max-memory", "128MiB")
    job = cluster.detach("--tenant", "small", "-n", 12, program, "--", 1, 2 << 20)
    if not until(lambda: any("unreceived mail" in (it["waiting"] or "") for it in cluster.listing("jobs", job)), 120):
        cannot_tell("the job did not get stuck")
    cluster.call("move", job, "--to", "node0", "--rank=4", "--rank=5")
    status, _, err = cluster.call("wait", job, limit=150)
    verdict(status == 125 and "--max-memory" in err, f"`wait` gave {status}: {err.strip()}")
