#!/usr/bin/env python3
"""An array is fetched task by task, and its user removes one bad result. A job that runs after the array sees the folder itself."""
import os

from rig import SCRATCH, Cluster, missed, verdict

os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
wrong = []
with Cluster(nodes=2, cpus=1) as cluster:
    for name, script in {"written": "cat in$i > out$i", "renamed": "mv in$i out$i"}.items():
        work = SCRATCH / name
        work.mkdir()
        (work / "in0").write_text("bad\n")
        (work / "in1").write_text("good\n")
        array = cluster.detach("--array=0-1", "--input=.", "--with=cat", "--with=mv", "sh", "--", "-c", f"i=$TIDEWATER_INDEX; {script}", cwd=work)
        cluster.call("wait", array)
        for job in [f"{array}_0", f"{array}_1"]:
            cluster.call("fetch", job, cwd=work)[0] == 0 or missed(f"{job} was not fetched")
        (work / "out0").unlink()
        status, out, err = cluster.call("run", "--after", array, "sh", "--", "-c", "cat out?", cwd=work)
        if (status, out) != (0, "good\n"):
            wrong.append(f"{name}: status {status}, {out!r}, {err.splitlines()[-1:]}")
verdict(not wrong, "; ".join(wrong) or "the later jobs saw the folder itself")
