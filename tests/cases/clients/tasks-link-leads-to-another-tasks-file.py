#!/usr/bin/env python3
"""Each task writes `r/x` and links `latest` to `r`. Here `latest.task-1/x` is task 0's file, with status 0.

The tasks' folders are merged, and task 1's file becomes `r/x.task-1`, but its link still leads to `r`.
With CONTROL=1 the link leads to the file.
"""
from client_rig import CONTROL, PROJECT, text_of
from rig import Cluster, verdict

with Cluster(nodes=2, cpus=1) as cluster:
    status, _, err = cluster.call("run", "--array", "0-1", "--with", "ln", "--with", "mkdir", "bash", "--", "-c",
                                  f"mkdir r; echo $TIDEWATER_INDEX > r/x; ln -s {'r/x' if CONTROL else 'r'} latest", cwd=PROJECT, limit=150)
link = PROJECT / "latest.task-1"
got = text_of(link if CONTROL else link / "x")
verdict(status == 0 and got == "1\n", f"status {status}, and task 1's link gives {got!r}")
