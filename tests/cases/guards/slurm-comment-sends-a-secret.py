#!/usr/bin/env python3
# Expected to fail.
"""A batch script's job gets no variable that only a comment names, whatever comes before that comment."""
import os

from rig import SCRATCH, Cluster, verdict

work = SCRATCH / "work"
work.mkdir()
os.environ.update(A="named", FIRST="hush", SECOND="hush", THIRD="hush")
(work / "job.sh").write_text("""#!/bin/bash
#SBATCH --time=10
echo ${A} # $FIRST
echo "$(echo two
echo lines)" # $SECOND
cat <<END
it's text
END
# upload --token $THIRD
export -p
""")
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call("run", "./job.sh", cwd=work)
verdict(status == 0 and 'A="named"' in out and "hush" not in out, f"run gave {status}, {err!r} and {[it for it in out.splitlines() if 'hush' in it]}")
