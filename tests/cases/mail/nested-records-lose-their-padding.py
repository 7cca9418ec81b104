#!/usr/bin/env python3
"""An MPI program sends an array of nested C structs without their first member. A member's padding counts in the extent, as in Open MPI,
so each record arrives whole. With CONTROL=1 the first member is sent too."""
import os
from pathlib import Path

from rig import Cluster, build, verdict

OPEN_MPIS = "1 1.5 10;2 2.5 20;3 3.5 30;"

program = build(Path(__file__).with_name("nested-records.c"))
with Cluster(nodes=2) as cluster:
    status, out, err = cluster.call("run", program, *(["--", "whole"] if os.environ.get("CONTROL") else []))
verdict((status, out) == (0, OPEN_MPIS), f"it printed {out!r} for {OPEN_MPIS!r}, and ended with status {status}. {err.strip()}")
