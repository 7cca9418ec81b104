#!/usr/bin/env python3
"""A link that is left out was to replace its user's link or folder. `run` then exits with 125, so that no next step goes on with the old data."""
import os

from rig import SCRATCH, Cluster, verdict

work = SCRATCH / "work"
os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
for folder in work / "data", SCRATCH / "v1", SCRATCH / "v2":
    folder.mkdir(parents=True)
    (folder / "table").write_text(folder.name)
(work / "current").symlink_to("../v1")
with Cluster(nodes=2, cpus=1) as cluster:
    got = [cluster.call("run", "sh", "--", "-c", it, cwd=work) for it in ("ln -sfn ../v2 current", "rm -r data && ln -s ../v2 data")]
verdict(all(status == 125 and "not applied" in err for status, _, err in got), f"the runs gave {got}")
