#!/usr/bin/env python3
"""A file that the job writes into an input folder, by way of /job, must be found by a walk of the job's folder.

CONTROL=1 writes it by the folder's relative path."""
import os

from rig import SCRATCH, Cluster, cannot_tell, verdict

(SCRATCH / "cases/wing").mkdir(parents=True)
(SCRATCH / "cases/wing/mesh").write_text("mesh\n")
folder = "cases/wing" if os.environ.get("CONTROL") else "/job/cases/wing"
script = f"(cd {folder} && cat mesh >lift.out) && find . -name '*.out'"
with Cluster(nodes=2) as cluster:
    status, out, err = cluster.call("run", "--input", "cases/wing", "--with", "cat", "--with", "find", "--", "sh", "-c", script)
if status != 0:
    cannot_tell(f"status {status}: {err.strip()}")
verdict("lift.out" in out, f"the job wrote {folder}/lift.out, and its `find . -name '*.out'` gave {out.split()}")
