#!/usr/bin/env python3
"""A run writes in the user's folder, so its link `latest` arrives as a mirror. The next run makes its own folder, and moves `latest`
there with --overwrite. With CONTROL=1 the first run makes its own folder too."""
from client_rig import CONTROL, PROJECT, text_of
from rig import Cluster, cannot_tell, verdict

if not CONTROL:
    (PROJECT / "one").mkdir()
with Cluster(nodes=2, cpus=1) as cluster:
    for run in "one", "two":
        script = f"mkdir -p {run}; echo {run} > {run}/result; ln -sfn {run} latest"
        status, _, err = cluster.call("run", "--overwrite", "--with=mkdir", "--with=ln", "bash", "--", "-c", script, cwd=PROJECT, limit=240)
        if status != 0:
            cannot_tell(err)
seen = text_of(PROJECT / "latest/result")
verdict(seen == "two\n", f"latest/result has {seen!r}, and the second run said {err!r}")
