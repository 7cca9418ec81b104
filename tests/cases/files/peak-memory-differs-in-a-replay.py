#!/usr/bin/env python3
"""A program writes a large file, and logs its peak memory from `getrusage` as it goes, as many solvers do. Its tenant has too little memory for
the file's cache to grow freely. Then its worker is killed. The thread should be replayed, and the job succeed. The replay is told another
peak, so the job fails with 125 (B16, F14). It depends on where the cache stops growing, so several quotas are tried.

CONTROL=1 leaves the peak out of the lines."""
# Expected to fail.
import os
import signal
from pathlib import Path

from file_steps import await_line, owner
from rig import Cluster, build, verdict

program = build(Path(__file__).parent / "peak-memory.c")
failures, quotas = [], range(12, 18)
with Cluster(nodes=2, cpus=1) as cluster:
    for mib in quotas:
        cluster.call("tenant", "set", "default", "--max-memory", f"{mib}MiB")
        job = cluster.detach(program, "--", 0 if os.environ.get("CONTROL") else 1)
        await_line(cluster, job, "written")
        for worker in cluster.family(owner(cluster, job))[1:]:
            os.kill(worker, signal.SIGKILL)
        status, _, err = cluster.call("wait", job)
        failures += [err.strip()] * (status != 0)
verdict(not failures, f"{len(failures)} of {len(quotas)} jobs failed: {failures[:1]}")
