#!/usr/bin/env python3
"""An MPI program is started by a wrapper, `./solver | tee log`, and calls MPI_Abort with 7. That ends the whole job with 7, as it does
under Open MPI's mpirun and without the wrapper (S10, N13). A failed job publishes nothing (D5), and one that is `--after` it never starts (Q3).
Instead MPI_Abort ends only its process. The job succeeds, and its half-written file replaces the good one in the output folder."""
# Expected to fail.
import os
from pathlib import Path

from rig import SCRATCH, Cluster, build, verdict

program, shared = build(Path(__file__).with_name("gives-up.c")), SCRATCH / "shared"
shared.mkdir()
(shared / "log").write_text("a whole result\n")
wrapped = ["--input", program.name, "--with", "tee", "bash", "--", "-ec", "./gives-up | tee log"]
with Cluster(nodes=2, cpus=1) as cluster:
    cluster.call("tenant", "set", "default", "--stores", f"file://{shared}")
    status = cluster.call("run", "-n", 3, "--output", f"file://{shared}/", *([program] if os.environ.get("CONTROL") else wrapped))[0]
published = (shared / "log").read_text()
verdict((status, published) == (7, "a whole result\n"), f"the job ended with {status}, and the output folder has {published!r}")
