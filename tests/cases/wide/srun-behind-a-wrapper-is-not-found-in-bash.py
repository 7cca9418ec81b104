#!/usr/bin/env python3
# Expected to fail.
"""A batch script for Bash that calls `srun COMMAND` gets the command's result, or fails.

Promise: "With one task, `srun COMMAND` works in Bash, without options" (SLURM.md).
Trigger: `srun` is started by `nohup`, `timeout` or `xargs`, or is called in a file that the script sources. With CONTROL=1 the script
calls it itself.
Cause: `SRUN` in crates/cli/src/sbatch/mod.rs is a function of Bash, which no other program can execute, and `ask_for_cpus` sets it only
if the script's own text names it.
"""

import os

from rig import SCRATCH, Cluster, verdict

os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
LINES = [
    "nohup srun seq 3 > out &\nwait",
    "timeout 600 srun seq 3 | sort > out",
    "seq 3 | xargs -n1 srun echo | sort > out",
    ". ./steps.sh\ncount | sort > out",
]
wrong = []
with Cluster(nodes=2, cpus=1) as cluster:
    for nth, lines in enumerate(
        ["srun seq 3 | sort > out"] if os.environ.get("CONTROL") else LINES
    ):
        work = SCRATCH / f"work-{nth}"
        work.mkdir()
        (work / "steps.sh").write_text("count() { srun seq 3; }\n")
        (work / "job.sbatch").write_text(
            f"#!/bin/bash\n#SBATCH -n 1\nset -e\n{lines}\n"
        )
        status, _, _ = cluster.call("run", "./job.sbatch", cwd=work)
        if status == 0 and (found := (work / "out").read_text()) != "1\n2\n3\n":
            wrong.append(f"{lines!r} gave 0 and {found!r}")
verdict(not wrong, "; ".join(wrong) or "no script succeeded without its result")
