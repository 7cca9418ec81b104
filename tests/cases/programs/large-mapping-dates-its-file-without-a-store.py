#!/usr/bin/env python3
"""A writable mapping of 8 MiB must date its file when it is stored to, and only then. That holds too for a file that is mapped when its job ends."""
import os
from pathlib import Path

from as_job import natively
from rig import SCRATCH, Cluster, build, verdict

program, times = build(Path(__file__).with_name("corners.c")), []
with Cluster(nodes=2, cpus=1) as cluster:
    for run in lambda: natively([program, "dates"]), lambda: cluster.call("run", "--input", "kept", "--input", "stored", program, "--", "dates"):
        files = [SCRATCH / "kept", SCRATCH / "stored"]
        for file in files:
            file.write_bytes(b"o" * (8 << 20))
            os.utime(file, (1000, 1000))
        times.append((*run()[:2], [file.stat().st_mtime == 1000 for file in files]))
verdict(times[0] == times[1], f"the job gave {times[1]}, and a native run {times[0]}")
