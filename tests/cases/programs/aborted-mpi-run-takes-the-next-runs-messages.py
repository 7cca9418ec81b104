#!/usr/bin/env python3
"""Three ranks of a script sweep an MPI program over two parameters. In the first run, rank 1 calls MPI_Abort.

That must end the run on every rank, as it does under mpirun. Here it ends only that process, whose script starts the
second run. The other ranks finish the first run with the second's messages, print a wrong sum, and the job succeeds.
Promises S9, S11 and N13. CONTROL=1 leaves the abort out.
"""
# Expected to fail.
import os
from pathlib import Path

from rig import Cluster, build, verdict

program, failure = build(Path(__file__).with_name("sweep-step.c")), "none" if os.environ.get("CONTROL") else "abort"
script = f"for parameter in 1 1000; do ./sweep-step $parameter {failure} || echo $parameter failed >&2; done"
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call("run", "-n", 3, "--input", program, "bash", "--", "-c", script)
RIGHT = ["1 1200", "1000 1200000"]
wrong = [line for line in out.splitlines() if line not in RIGHT]
verdict(status is not None and not wrong and (failure != "none" or (status, out.splitlines()) == (0, RIGHT)),
        f"status {status}, and the results {out.splitlines()}, where the right ones are {RIGHT}")
