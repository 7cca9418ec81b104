#!/usr/bin/env python3
"""A batch script for Dash that does without `srun` runs.

Promise: a batch script that starts one task runs unchanged.
Trigger: it uses `srun` only if it finds one, or has the word in a message. With CONTROL=1 the word is another.
Cause: any word `srun` outside a comment had a script refused unless it was for Bash.
"""

import os

from rig import SCRATCH, Cluster, verdict

WORD = "other" if os.environ.get("CONTROL") else "srun"
LINES = [
    f"if command -v {WORD} > /dev/null; then {WORD} echo done; else echo done; fi",
    f'echo "this needs no {WORD}" >&2; echo done',
]
work = SCRATCH / "work"
work.mkdir()
ends = []
with Cluster(nodes=2, cpus=1) as cluster:
    for line in LINES:
        (work / "job.sh").write_text(f"#!/bin/dash\n#SBATCH -c 1\n{line}\n")
        ends.append(cluster.call("run", "./job.sh", cwd=work))
verdict(all(it[:2] == (0, "done\n") for it in ends), f"the runs gave {ends}")
