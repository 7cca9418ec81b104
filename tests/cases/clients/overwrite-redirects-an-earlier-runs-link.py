#!/usr/bin/env python3
"""A run writes in the user's folder `one`, and links both `latest` and `v1` to it. The next moves only `latest`, with --overwrite.

`v1` must still show the first run's result. With CONTROL=1 the first run makes no `latest`."""
from client_rig import CONTROL, PROJECT, text_of
from rig import Cluster, cannot_tell, verdict

with Cluster(nodes=2, cpus=1) as cluster:
    for run, links in ("one", "v1" if CONTROL else "v1 latest"), ("two", "v2 latest"):
        (PROJECT / run).mkdir()
        script = f"mkdir -p {run}; echo {run} > {run}/result; for it in {links}; do ln -sfn {run} $it; done"
        status, _, err = cluster.call("run", "--overwrite", "--with=mkdir", "--with=ln", "bash", "--", "-c", script, cwd=PROJECT, limit=240)
        if status != 0:
            cannot_tell(err)
seen = text_of(PROJECT / "v1/result")
verdict(seen == "one\n", f"v1/result has {seen!r}, and the second run said {err!r}")
