#!/usr/bin/env python3
"""A job links to an installed file, and to its input. `fetch` leaves out both links, with a notice.

It cannot tell them from a link to a private file, which a later `--input` would send.
"""
# Expected to fail.
from client_rig import PROJECT, write
from rig import Cluster, cannot_tell, verdict

write({"ref.fa": "ACGT\n"})
with Cluster(nodes=2, cpus=1) as cluster:
    job = cluster.detach("--input=ref.fa", "--with=ln", "bash", "--", "-ec", "ln -s /bin/sh shell; ln -s ref.fa best", cwd=PROJECT)
    if cluster.call("wait", job)[0] != 0:
        cannot_tell("the job failed")
    err = cluster.call("fetch", job, cwd=PROJECT)[2]
verdict(all((PROJECT / name).exists() for name in ("shell", "best")), f"fetch said {err!r}")
