#!/usr/bin/env python3
"""A program sizes its buffer by the physical memory, as sorters do. It must get that, and it must not be a pittance."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from batch_jobs import TASK, demand
from rig import Cluster, verdict

with Cluster(nodes=2, cpus=1, memory="400MiB") as cluster:
    cluster.call("tenant", "add", "lab", "--max-memory", "100MiB")
    for options, least_mib in (([], 200), (["-n", 3], 100), (["--tenant", "lab", "-n", 2], 40), (["--memory", "64GiB"], 200), (["--memory", "50MiB"], 44)):
        code, out, err = cluster.call("run", *options, TASK, "--", "percent", 90, "sleep", 1000)
        demand(code == 0 and min(map(int, out.split())) >= least_mib, f"with {options} it had status {code}, and took {out.split()} MiB: {err}")
verdict(True, "each rank got nine tenths of what it was told of")
