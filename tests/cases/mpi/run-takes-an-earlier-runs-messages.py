#!/usr/bin/env python3
"""A script runs an MPI program thirty times, and each run leaves messages unreceived. Every run must get only its own."""
from pathlib import Path

from rig import Cluster, build, verdict

program = build(Path(__file__).with_name("untidy-run.c"))
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call("run", "-n", 4, "--input", program, "bash", "--", "-ec", "for run in {1..30}; do ./untidy-run $run; done")
right = [f"{run}:{run}" for run in range(1, 31)]
verdict(status == 0 and sorted(out.split()) == sorted(4 * right), f"status {status}, with the wrong lines {set(out.split()) - set(right)}: {err[-200:]!r}")
