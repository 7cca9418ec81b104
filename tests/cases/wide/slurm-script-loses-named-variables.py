#!/usr/bin/env python3
"""A batch script gets the variables that it names after a `#` in a string, in a here-document, and in `$((...))`."""
import os
import subprocess

from rig import SCRATCH, Cluster, verdict

work = SCRATCH / "work"
work.mkdir()
os.environ.update(SAMPLE="liver", SIZE="64", STEPS="5")
(work / "job.sh").write_text("""#!/bin/bash
#SBATCH --time=10
echo "run #1 of $SAMPLE"
cat <<END
#define SIZE $SIZE
END
echo $((STEPS * 2))
""")
native = subprocess.check_output(["bash", "job.sh"], cwd=work, text=True)
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call("run", "./job.sh", cwd=work)
verdict((status, out) == (0, native), f"run gave {status}, {out!r} and {err!r}, for {native!r}")
