#!/usr/bin/env python3
"""Stores through a mapping fill a sparse result past its tenant's limit on storage. The job must get SIGBUS, as on Linux, also if
a call makes the stores. What it had stored and written before must be delivered, within the limit."""
from pathlib import Path

from rig import SCRATCH, Cluster, build, verdict

program = build(Path(__file__).with_name("mapped-result.c"))
with Cluster(nodes=2, cpus=1) as cluster:
    for way, least in ("store", 16 << 20), ("read", 1):
        cluster.call("tenant", "add", way, "--max-storage", "20MiB")
        (folder := SCRATCH / way).mkdir()
        status, _, err = cluster.call("run", "--tenant", way, program, "--", way, cwd=folder, limit=120)
        ones = {it.name: it.read_bytes().count(1) for it in folder.iterdir()}
        stored = next(it["storage_bytes"] for it in cluster.listing("tenant", "list") if it["name"] == way)
        if status != 135 or ones.get("other") != 1 or ones.get("mapped", -1) < least or stored > 20 << 20:
            verdict(False, f"{way}: status {status}, {stored} bytes are stored, and the files have {ones}: {err[-200:]!r}")
verdict(True, "the stores stopped at the limit, and all before them was delivered")
