#!/usr/bin/env python3
"""`/job` is a folder to `find` and `cp -r`. So a script that works on a copy of it leaves its user's files alone."""
import os

from rig import SCRATCH, Cluster, missed, verdict

work = SCRATCH / "work"
work.mkdir()
(work / "raw").write_text("only copy\n")
os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
copy = f"/tmp/{SCRATCH.name}-copy"
script = f"find /job -type f | wc -l; cp -r /job {copy} && cd {copy} && wc -w < raw > /job/count && rm raw"
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call("run", "--input=raw", *(f"--with={it}" for it in ("find", "wc", "cp", "rm")), "sh", "--", "-c", script, cwd=work)
status == 0 or missed(f"the job gave {status} and {err!r}")
left = sorted(os.listdir(work))
verdict((out, left) == ("1\n", ["count", "raw"]), f"the job found {out.strip()} files, and left {left}")
