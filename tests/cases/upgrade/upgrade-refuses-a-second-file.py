#!/usr/bin/env python3
"""Under a storage limit of 80 MiB, a job that 0.3.0 admitted writes a file of 60 MiB and then another of 15 MiB.
That fits, as it does with either release alone, so it must succeed after the upgrade too.

It was refused after 7 to 13 MiB. Chunks that had been stored, and not yet collected, counted both there and in its forecast of what is in memory.
With CONTROL=1 the cluster restarts as 0.3.0, and with CONTROL=new this build runs it all.
"""
import os

import rig
from rig import Cluster, build, verdict
from upgrade_rig import BARRIER, CONTROL, NEW, OLD, restart_as

rig.BIN = NEW if os.environ.get("CONTROL") == "new" else OLD
steps = build(BARRIER.parents[1] / "files/steps.c")
with Cluster(nodes=2, cpus=1) as cluster:
    cluster.call("tenant", "add", "gate", "--max-memory", "128MiB")
    cluster.call("tenant", "set", "default", "--max-storage", "80MiB")
    words = ["w", "a", 60, "w", "b", 15]
    job = cluster.detach("--after", cluster.detach("--tenant=gate", build(BARRIER)), steps, "--", *words)
    restart_as(cluster, rig.BIN if CONTROL else NEW)
    cluster.call("tenant", "set", "gate", "--max-memory", "8GiB")
    cluster.call("wait", job, limit=120)
    _, out, err = cluster.call("logs", job)
verdict(out == "a 60\nb 15\n", f"it wrote {out!r}, and was told {err!r}")
