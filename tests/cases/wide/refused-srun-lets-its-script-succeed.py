#!/usr/bin/env python3
"""A batch script of one task pipes the output of `srun`, with an option, into a file. The file must be right, or the job must fail."""
from rig import SCRATCH, Cluster, verdict

(SCRATCH / "job.sh").write_text("#!/bin/bash\n#SBATCH -c 1\nsrun -n1 seq 3 | sort -r > sorted\n")
with Cluster(nodes=2, cpus=1) as cluster:
    status, _, err = cluster.call("run", "./job.sh")
verdict(status == 125 or (SCRATCH / "sorted").read_text() == "3\n2\n1\n", f"run gave {status} and {err!r}")
