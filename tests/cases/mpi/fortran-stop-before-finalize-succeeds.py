#!/usr/bin/env python3
"""Every rank of a Fortran solver gives up with `STOP 'the solver diverged'`, and so never calls `MPI_Finalize`.

Open MPI fails such a run with status 1. Here every MPI error is fatal, and MPI.md lists no such difference.
Instead the job succeeds, so a job with `--after` runs. With CONTROL=1 the ranks use `STOP 1`.
"""

import os
from pathlib import Path

from rig import Cluster, build, cannot_tell, verdict

program = build(Path(__file__).with_name("stops.f90"), compiler="mpifort")
with Cluster(nodes=2, cpus=1) as cluster:
    job = cluster.detach("-n", 3, program, *(["--", "code"] if os.environ.get("CONTROL") else []))
    after = cluster.detach("--after", job, "/bin/true")
    statuses = [cluster.call("wait", it, limit=30)[0] for it in (job, after)]
if None in statuses:
    cannot_tell("a job did not end")
verdict(statuses[0] != 0 and statuses[1] == 125, f"the solver and the job after it ended with {statuses}")
