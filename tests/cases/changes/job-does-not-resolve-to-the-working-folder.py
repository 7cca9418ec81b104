#!/usr/bin/env python3
"""`/job` is another name for the working folder, so `realpath` gives one path for both, and `ln -sr` makes a link that works.

Trigger: a path through `/job` is resolved. With CONTROL=1 the path is `$PWD`.
Cause: `readlink` and `lstat` called `/job` a plain folder, while `getcwd` and `..` there were the working folder's."""
import os

from rig import SCRATCH, Cluster, verdict

work = SCRATCH / "work"
(work / "sub").mkdir(parents=True)
(work / "raw").write_text("raw\n")
os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
top = "$PWD" if os.environ.get("CONTROL") else "/job"
script = f"realpath --relative-to=. {top}/raw; ln -sr raw {top}/sub/link; cat sub/link; true"
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call("run", "--with=realpath", "--with=ln", "--with=cat", "sh", "--", "-c", script, cwd=work)
verdict(out == "raw\nraw\n" and (work / "sub/link").exists(), f"run gave {status}, {out!r} and {err!r}")
