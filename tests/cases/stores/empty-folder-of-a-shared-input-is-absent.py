#!/usr/bin/env python3
"""An input in a shared folder has an empty folder, as one that a job published may. A job must find it."""
from stores_rig import SHARED, Cluster, allowing, verdict

(SHARED / "in/failed").mkdir(parents=True)
(SHARED / "in/table").write_text("text\n")
with allowing(Cluster(nodes=2, cpus=1)) as cluster:
    ran = cluster.call("run", f"--input={SHARED.as_uri()}/in/", "ls", "--", "in")
verdict(ran[:2] == (0, "failed\ntable\n"), f"ls gave {ran}")
