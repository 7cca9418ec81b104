#!/usr/bin/env python3
"""A job that prunes a `file://` folder in its working folder keeps the version that `current` leads to, as a native run does.

Trigger: the input has a symbolic link. With CONTROL=1 the folder is named by its path."""
import os

from rig import SCRATCH, Cluster, verdict

work = SCRATCH / "shared/work"
data = work / "data"
for name in ("v1", "v2"):
    (data / name).mkdir(parents=True)
    (data / name / "table").write_text(f"only copy of {name}\n")
(data / "current").symlink_to("v2")
os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
script = 'for it in data/v*; do [ "$(realpath $it)" = "$(realpath data/current)" ] || rm -r $it; done'
with Cluster(nodes=2, cpus=1) as cluster:
    cluster.call("tenant", "set", "default", "--stores", work.parent.as_uri())
    given = "data" if os.environ.get("CONTROL") else f"{data.as_uri()}/"
    status, _, err = cluster.call("run", "--input", given, "--with=realpath", "--with=rm", "sh", "--", "-c", script, cwd=work)
verdict((data / "current/table").exists(), f"run gave {status} and {err!r}, and left {sorted(os.listdir(data))}")
