#!/usr/bin/env python3
"""Under a storage limit of 80 MiB, a job that 0.3.0 admitted writes a file of 60 MiB, maps it, and appends 10 MiB. That fits, so it must succeed after the upgrade too.

The chunks that the mapping has brought into memory must not count twice.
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
    job = cluster.detach("--after", cluster.detach("--tenant=gate", build(BARRIER)), steps, "--", *["w", "a", 60, "m", "a", "w", "a", 10])
    restart_as(cluster, rig.BIN if CONTROL else NEW)
    cluster.call("tenant", "set", "gate", "--max-memory", "8GiB")
    cluster.call("wait", job, limit=120)
    _, out, err = cluster.call("logs", job)
verdict(out == "a 60\na 10\n", f"it wrote {out!r}, and was told {err!r}")
