#!/usr/bin/env python3
"""A member whose type is empty, as that of a list with no items is, adds nothing to a type's bounds, unless the program has set some on it.
A member's padding does, as in Open MPI. And a range of ranks that leads away from its end has none."""
from pathlib import Path

from rig import Cluster, build, verdict

EXPECTED = ["after 0 4", "before 32 4", "hvector 0 0", "hindexed 0 0", "marks 32 4", "padded 0 24", "received 0 1", "ranges 0 0 1 1"]

program = build(Path(__file__).with_name("empty-members.c"))
with Cluster(nodes=2) as cluster:
    status, out, err = cluster.call("run", program)
verdict((status, out.splitlines()) == (0, EXPECTED), f"it printed {out.splitlines()}, and ended with status {status}. {err.strip()}")
