#!/usr/bin/env python3
"""A job links to an installed file, and to its input. The job could read both, so `fetch` must make both links."""
from client_rig import PROJECT, write
from rig import Cluster, cannot_tell, verdict

write({"ref.fa": "ACGT\n"})
with Cluster(nodes=2, cpus=1) as cluster:
    job = cluster.detach("--input=ref.fa", "--with=ln", "bash", "--", "-ec", "ln -s /bin/sh shell; ln -s ref.fa best", cwd=PROJECT)
    if cluster.call("wait", job)[0] != 0:
        cannot_tell("the job failed")
    err = cluster.call("fetch", job, cwd=PROJECT)[2]
verdict(all((PROJECT / name).exists() for name in ("shell", "best")), f"fetch said {err!r}")
