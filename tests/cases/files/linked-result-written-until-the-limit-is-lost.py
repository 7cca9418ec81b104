#!/usr/bin/env python3
"""A result with a second name is written until EDQUOT, and the program exits 0. All that was accepted must arrive. With CONTROL=1 there is no link."""
import os
from pathlib import Path

from rig import SCRATCH, Cluster, build, verdict

steps = f"w p 32 w a 1 {'' if os.environ.get('CONTROL') else 'l a b'} w a 300"
with Cluster(nodes=2, cpus=1) as cluster:
    cluster.call("tenant", "set", "default", "--max-storage", "100MiB")
    (folder := SCRATCH / "out").mkdir()
    status = cluster.call("run", build(Path(__file__).with_name("steps.c")), "--", *steps.split(), cwd=folder, limit=240)[0]
sizes = {it.name: it.stat().st_size >> 20 for it in folder.iterdir()}
verdict(status == 0 and sizes.get("p") == 32, f"the job gave {status}, and these MiB: {sizes}")
