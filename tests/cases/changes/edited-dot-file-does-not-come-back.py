#!/usr/bin/env python3
"""A job edits a project's dot file and leaves a marker, which the next job reads. That must see both, unless the first has failed."""
from change_rig import WORK, write
from rig import Cluster, verdict

write({".params": "k=1\n"})
with Cluster(nodes=2, cpus=1) as cluster:
    status, _, err = cluster.call("run", "bash", "--", "-ec", "sed -i s/1/2/ .params; touch .done", cwd=WORK)
    out = cluster.call("run", "bash", "--", "-c", "cat .params; ls .done", cwd=WORK)[1]
verdict(status != 0 or out == "k=2\n.done\n", f"the first gave {status} and {err!r}, and the second saw {out!r}")
