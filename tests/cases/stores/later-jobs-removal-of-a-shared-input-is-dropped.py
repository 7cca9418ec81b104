#!/usr/bin/env python3
"""A job with `--after` removes a `file://` input that lies in its working folder. The file stays, with status 0 and no notice."""
# Expected to fail.
import os

from rig import missed
from stores_rig import SCRATCH, SHARED, Cluster, allowing, verdict

os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
file = SHARED / "table"
file.write_text("row\n")
with allowing(Cluster(nodes=2, cpus=1)) as cluster:
    first = cluster.call("run", "--detach", "true", cwd=SHARED)
    first[0] == 0 or missed(f"the first job was refused: {first}")
    status, _, err = cluster.call("run", f"--after={first[1].strip()}", f"--input={file.as_uri()}", "rm", "--", "table", cwd=SHARED)
verdict(not file.exists() or status == 125, f"run gave {status} and {err!r}, and left {os.listdir(SHARED)}")
