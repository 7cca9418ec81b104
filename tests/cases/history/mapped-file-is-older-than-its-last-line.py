#!/usr/bin/env python3
"""A program computes a step, stores its result in a file through a shared mapping, as numpy's memmap does, and prints "saved step 1".
Its node then dies, and the job is cancelled once. No delivered file may be older than its thread's last line, or else `fetch` must fail (F10).
Instead `fetch` succeeds, with a file that lacks that step. The control writes with `pwrite`."""
# Expected to fail.
import os
from pathlib import Path

from rig import SCRATCH, Cluster, build, cannot_tell, until, verdict

program = build(Path(__file__).with_name("mapped-steps.c"))
with Cluster(nodes=3, cpus=1) as cluster:
    job = cluster.detach(program, "--", "written" if os.environ.get("CONTROL") else "mapped")
    if not until(lambda: "saved" in cluster.call("logs", job)[1], 80):
        cannot_tell("no step was saved")
    cluster.kill(cluster.listing("threads", job)[0]["node"])
    if cluster.call("cancel", job, limit=90)[0] != 0:
        cannot_tell("the job did not end")
    shown, (status, _, err) = cluster.call("logs", job)[1].split()[-1], cluster.call("fetch", job)
got = (SCRATCH / "result").read_text() if (SCRATCH / "result").exists() else ""
verdict(status == 0 and got >= shown, f"the last line said step {shown}, and fetch ended with {status} and a file of step {got!r}. {err.strip()}")
