#!/usr/bin/env python3
# Expected to fail.
"""64 ranks have 16 MiB of buffers each, under a quota that leaves each 2 MiB more. Each posts its receives, and then sends 128 KiB to
every other. That should finish. But each pair has a window of its own, and together they pass the room for mail.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(pathlib.Path(__file__).with_name("everyone.c"))
with Cluster(nodes=2, cpus=1) as cluster:
    cluster.call("tenant", "add", "tight", "--max-memory", f"{64 * 18}MiB")
    status, _, err = cluster.call("run", "--tenant", "tight", "-n", 64, program, limit=60)
    verdict(status == 0, "it finished" if status == 0 else f"status {status}: {err.strip()}")
