#!/usr/bin/env python3
"""Under `--memory 64MiB`, a program writes 1,200 files of 256 KiB, one after another. PROGRAMS.md says that files may be larger than memory,
and that the files in memory and the cache each take at most a quarter of the cap. So it should succeed. It gets ENOSPC on empty
disks, because the first 64 KiB of every file stay in memory (N10).

CONTROL=1 writes as many bytes to one file."""
# Expected to fail.
import os

from file_steps import start
from rig import Cluster, verdict

with Cluster(nodes=2, cpus=1) as cluster:
    job = start(cluster, "write out 300" if os.environ.get("CONTROL") else "many 1200", "--memory", "64MiB")
    status = cluster.call("wait", job, limit=150)[0]
    verdict(status == 0, f"the job had status {status}: {cluster.call('logs', job)[2].strip()!r}")
