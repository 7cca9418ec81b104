#!/usr/bin/env python3
# Expected to fail.
"""A rank follows a pointer that another sent it, or reads the last of 10,000 holes in its memory. A process would die of SIGSEGV."""
from pathlib import Path

from rig import Cluster, build, verdict

program = build(Path(__file__).with_name("aimed.c"))
with Cluster(nodes=2) as cluster:
    cluster.call("drain", "node1")
    statuses = {how: cluster.call("run", "-n", 2, program, "--", how)[0] for how in ("rank", "holes")}
verdict(set(statuses.values()) == {139}, f"the statuses are {statuses}")
