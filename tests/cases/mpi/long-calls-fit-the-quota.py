#!/usr/bin/env python3
"""Eight ranks have 80 MiB of buffers each, under a quota that leaves each 20 MiB more. No exchange or collective of those
buffers may need a copy of them, in the heap or in the mail.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(pathlib.Path(__file__).with_name("bulk.c"))
with Cluster(nodes=2, cpus=1) as cluster:
    cluster.call("tenant", "add", "tight", "--max-memory", "800MiB")
    status, out, err = cluster.call("run", "--tenant", "tight", "--recovery", "job", "-n", 8, program, limit=120)
    verdict(status == 0, "every call fitted" if status == 0 else f"status {status} after {out.splitlines()[-1:]}: {err.strip()}")
