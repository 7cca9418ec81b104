#!/usr/bin/env python3
"""If two ranks append to a file of their user's, it gets both rows, or else stays as it is with status 125.

Trigger: the file lies in a `file://` input in the working folder. With CONTROL=1 that input is given by its path.
Cause: the file passed for one that the job could not see, so it was put aside for the lowest rank's copy."""

import os

from rig import SCRATCH, Cluster, verdict

work = SCRATCH / "shared/work"
(work / "data").mkdir(parents=True)
table = work / "data/table"
table.write_text("head\n")
table.chmod(0o600)
os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
data = "data" if os.environ.get("CONTROL") else f"{table.parent.as_uri()}/"
script = "echo row $TIDEWATER_RANK >> data/table"
with Cluster(nodes=2, cpus=1) as cluster:
    cluster.call("tenant", "set", "default", "--stores", work.parent.as_uri())
    words = "-n", "2", f"--input={data}", "sh", "--", "-c", script
    status, _, err = cluster.call("run", *words, cwd=work)
text, mode = table.read_text(), table.stat().st_mode & 0o777
verdict(
    (status, text) in [(0, "head\nrow 0\nrow 1\n"), (125, "head\n")] and mode == 0o600,
    f"run gave {status} and {err!r}, and left {text!r} with mode {mode:o}",
)
