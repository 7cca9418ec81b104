#!/usr/bin/env python3
"""`sbatch` passes on all of its user's variables. A batch script that uses an exported one must get it, or its user must be told."""
import os

from rig import SCRATCH, Cluster, verdict

os.environ["SAMPLE"] = "liver"
(SCRATCH / "job.sh").write_text('#!/bin/bash\n#SBATCH -c 1\necho "sample $SAMPLE"\n')
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call("run", "./job.sh")
verdict(out == "sample liver\n" or "SAMPLE" in err, f"run gave {status}, {out!r} and {err!r}")
