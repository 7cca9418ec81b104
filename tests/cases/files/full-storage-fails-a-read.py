#!/usr/bin/env python3
"""A job writes a little more than its tenant may store, so that no write is refused. It must read back all that it wrote."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Cluster, build, verdict

program = build(Path(__file__).with_name("reads-when-full.c"))
with Cluster(nodes=2, memory="512MiB") as cluster:
    cluster.call("tenant", "add", "lab", "--max-storage", "40MiB")
    for mib in 76, 80, 200:
        status, out, err = cluster.call("run", "--tenant", "lab", program, "--", mib)
        counts = [int(it) for it in out.split()]
        if status != 0 or counts[0] < 60 or counts[0] != counts[1]:
            verdict(False, f"status {status}, and of {mib} MiB it wrote and read back {counts}: {err[-60:]!r}")
verdict(True, "all that was written was read back")
