#!/usr/bin/env python3
"""A result is cut short, another takes its storage, and the first is made long again. That must be refused, or both be delivered on a cancel."""
from pathlib import Path

from rig import SCRATCH, Cluster, build, until, verdict

steps = "w a 0 t a 15 t a 1 w b 15 t a 100 s"
with Cluster(nodes=2, cpus=1) as cluster:
    cluster.call("tenant", "set", "default", "--max-storage", "20MiB")
    job = cluster.detach(build(Path(__file__).with_name("steps.c")), "--", *steps.split())
    until(lambda: "asleep" in cluster.call("logs", job)[1] or cluster.listing("jobs", job)[0]["ended_at"], 240)
    cluster.call("cancel", job, limit=240)
    status, _, err = cluster.call("fetch", job, limit=240)
sizes = [it.stat().st_size for it in SCRATCH.glob("b")]
verdict(status == 0 and sizes == [15 << 20], f"status {status}, and the other has {sizes} bytes: {err[-200:]!r}")
