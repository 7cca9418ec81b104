#!/usr/bin/env python3
"""Two like shared mappings of a page have one address, so `mprotect` on one must fail the job and say why, and not leave them alike."""
from pathlib import Path

from rig import Cluster, build, verdict

with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call("run", build(Path(__file__).with_name("corners.c")), "--", "one-of-two-protected")
verdict((status, out) == (1, "") and "one of two" in err, f"run gave {status}, {out!r} and {err!r}")
