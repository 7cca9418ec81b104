#!/usr/bin/env python3
# Expected to fail.
"""Stores through a mapping fill a sparse result past its tenant's limit on storage. The job may fail, as Linux would raise SIGBUS,
but a small result that it had written before must be delivered."""
from pathlib import Path

from rig import SCRATCH, Cluster, build, verdict

program = build(Path(__file__).with_name("mapped-result.c"))
with Cluster(nodes=2, cpus=1) as cluster:
    cluster.call("tenant", "set", "default", "--max-storage", "20MiB")
    (folder := SCRATCH / "results").mkdir()
    status, _, err = cluster.call("run", program, "--", "store", cwd=folder, limit=120)
verdict((folder / "other").exists(), f"status {status}: {err[-200:]!r}")
