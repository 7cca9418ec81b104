#!/usr/bin/env python3
"""A batch script uses exported variables in arithmetic that has no `$` or double brackets.

Promise: such a job gets the variables that its script names with `$` or in arithmetic.
Trigger: `row[COLUMN]=x` and `declare -i n=COUNT+1`. CONTROL=1 writes `$COLUMN` and `$COUNT`.
Cause: `words::variables` looked only in `((`, `$[`, `${`, `[[` and after `let`. Bash took the missing variables for 0.
"""

import os
import subprocess

from rig import SCRATCH, Cluster, verdict

MARK = "$" if os.environ.get("CONTROL") else ""
work = SCRATCH / "work"
work.mkdir()
os.environ.update(COLUMN="1", COUNT="2")
(work / "job.sh").write_text(f"""#!/bin/bash
#SBATCH --time=10
row=(a b c)
row[{MARK}COLUMN]=x
declare -i n={MARK}COUNT+1
echo "${{row[@]}}" $n
""")
wanted = subprocess.check_output(["bash", "job.sh"], cwd=work, text=True)
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call("run", "./job.sh", cwd=work)
verdict(
    (status, out) == (0, wanted),
    f"natively it prints {wanted!r}, and run gave {status}, {out!r} and {err!r}",
)
