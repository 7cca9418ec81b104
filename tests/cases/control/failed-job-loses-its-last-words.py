#!/usr/bin/env python3
# Expected to fail.
"""Rank 0 prints why the job cannot go on, and only then tells the other ranks, which exit 1. The line should be in the job's log.
Instead the first exit ends the job at once, output that is still on its way is refused, and the log is empty with no word that anything is missing."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

RUNS = 20
program = build(Path(__file__).with_name("jobs.c"))
with Cluster(nodes=3) as cluster:
    runs = [cluster.call("run", "-n", 4, program, "--", "complain") for _ in range(RUNS)]
    if any(status != 1 for status, _, _ in runs):
        cannot_tell(f"the job did not fail with status 1: {runs}")
    lost = sum("the mesh has no cells" not in err for _, _, err in runs)
    verdict(lost == 0, f"rank 0's line was lost in {lost} of {RUNS} runs")
