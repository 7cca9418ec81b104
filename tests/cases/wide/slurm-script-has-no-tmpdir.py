#!/usr/bin/env python3
"""A batch script can work in `$TMPDIR`, which is the job's own, wherever its user's is."""
import os

from rig import SCRATCH, Cluster, verdict

work = SCRATCH / "home/work"
work.mkdir(parents=True)
os.environ.update(HOME=str(work.parent), TMPDIR=str(SCRATCH))
(work / "reads").write_text("b\na\n")
(work / "job.sh").write_text(f"""#!/bin/bash
#SBATCH --time=10
cp reads $TMPDIR/{SCRATCH.name}.reads
cd $TMPDIR
sort {SCRATCH.name}.reads > $SLURM_SUBMIT_DIR/sorted
echo "done in $PWD"
""")
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call("run", "./job.sh", cwd=work)
result = (work / "sorted").read_text()
verdict(result == "a\nb\n" and out == "done in /tmp/tidewater-tmpdir\n", f"run gave {status}, {out!r} and {err!r}, and the result is {result!r}")
