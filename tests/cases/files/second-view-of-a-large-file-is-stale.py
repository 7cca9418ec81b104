#!/usr/bin/env python3
"""A program maps the header of its file of 600 MiB for writing, and then the whole file for reading, both with MAP_SHARED. It stores 42
in the header and reads it from the other view. It should print 42. It prints 0, with status 0 and no notice (N22).

CONTROL=1 makes the file 300 MiB."""
# Expected to fail.
import os
from pathlib import Path

from rig import Cluster, build, verdict

program = build(Path(__file__).parent / "two-views.c")
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call("run", program, "--", 300 if os.environ.get("CONTROL") else 600)
verdict((status, out) == (0, "42\n"), f"status {status}, output {out!r}, notices {err!r}")
