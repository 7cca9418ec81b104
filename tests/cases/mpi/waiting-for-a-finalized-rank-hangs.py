#!/usr/bin/env python3
"""Rank 1 ends as MPI programs do, with `MPI_Finalize` and a return, while rank 0 waits for a message from it.

Waiting for a rank that has ended is an error, and not a hang, and a job that waits says why.
Instead the job stands still, and is shown as running with no reason. With CONTROL=1 rank 1 omits `MPI_Finalize`.
"""

import os
from pathlib import Path

from rig import Cluster, build, verdict

program = build(Path(__file__).with_name("leaves-early.c"))
with Cluster(nodes=2, cpus=1) as cluster:
    job = cluster.detach("-n", 2, program, *(["--", "omit"] if os.environ.get("CONTROL") else []))
    status = cluster.call("wait", job, limit=75)[0]
    info, errors = cluster.listing("jobs")[0], cluster.call("logs", job)[2]
verdict(status == 1 and "MPI_Recv" in errors, f"status {status}, {info['state']}, waiting {info['waiting']!r}, errors {errors!r}")
