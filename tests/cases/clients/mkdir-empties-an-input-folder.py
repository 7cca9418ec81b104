#!/usr/bin/env python3
"""`mkdir -p data/reads/index` must not empty the listing of that input folder.

CONTROL=1 leaves the `mkdir` out."""
import os

from rig import SCRATCH, Cluster, cannot_tell, verdict

(SCRATCH / "data/reads").mkdir(parents=True)
for name in "ab":
    (SCRATCH / f"data/reads/{name}.txt").write_text(f"{name}\n")
first = "" if os.environ.get("CONTROL") else "mkdir -p data/reads/index && "
script = first + "cat data/reads/a.txt >/dev/null && find data/reads -name '*.txt' | wc -l"
with Cluster(nodes=2) as cluster:
    commands = [f"--with={name}" for name in ("mkdir", "cat", "find", "wc")]
    status, out, err = cluster.call("run", "--input", "data/reads", *commands, "--", "sh", "-c", script)
if status != 0:
    cannot_tell(f"status {status}: {err.strip()}")
verdict(out.split() == ["2"], f"the job succeeded, and counted {out.strip()} of the folder's 2 files")
