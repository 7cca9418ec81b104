#!/usr/bin/env python3
"""A parent spawns 40 short children in turn, and reads each one's messages until it hears that the child has ended. Every second child sends none.
That should take well under a second (S4, S6). With no fault at all, each silent child holds the parent up for 10 or 30 s.
With CONTROL=1 every child sends a message."""
# Expected to fail.
import os
from pathlib import Path

from rig import Cluster, build, verdict

CHILDREN = 40

program = build(Path(__file__).with_name("silent-children.c"))
with Cluster(nodes=3, cpus=1) as cluster:
    job = cluster.detach(program, "--", "read-first+" if os.environ.get("CONTROL") else "read-first", CHILDREN)
    status = cluster.call("wait", job, limit=45)[0]
    joined = cluster.call("logs", job)[1].count("joined")
verdict(status == 0 and joined == CHILDREN, f"the parent joined {joined} of {CHILDREN} children within 45 s, and the status is {status} (None is a hang)")
