#!/usr/bin/env python3
"""A detached Perl one-liner that uses no module ran under 0.3.0. It must still run with no trial before it."""
from change_rig import WORK
from rig import Cluster, verdict

with Cluster(nodes=2, cpus=1) as cluster:
    job = cluster.detach("perl", "--", "-e", "print 1", cwd=WORK)
    status, _, err = cluster.call("wait", job)
verdict(status == 0, f"wait gave {status} and {err!r}")
