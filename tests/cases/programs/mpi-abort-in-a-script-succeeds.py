#!/usr/bin/env python3
"""Three ranks run `./solver | tee log`, and rank 1 calls MPI_Abort with code 7.

mpirun ends the job with a failure. Here MPI_Abort only exits its own process, so the job succeeds. Promises S10 and N13.
CONTROL=1 runs the program without the pipe.
"""
# Expected to fail.
import os
from pathlib import Path

from rig import Cluster, build, verdict

program = build(Path(__file__).with_name("sweep-step.c"))
script = "./sweep-step 1 abort" + ("" if os.environ.get("CONTROL") else " | tee log.$TIDEWATER_RANK")
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call("run", "-n", 3, "--input", program, "--with", "tee", "bash", "--", "-c", script)
verdict(status == 7, f"the job ended with status {status} after MPI_Abort with code 7")
