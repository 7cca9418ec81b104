#!/usr/bin/env python3
"""A program maps its file MAP_SHARED and read-only, and makes the mapping writable with mprotect.
Its stores must reach the file that is delivered."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent
program = build(HERE / "mappings.c")
with Cluster(nodes=2) as cluster:
    status, _, err = cluster.call("run", program, "--", "shared")
verdict((status, err) == (0, "") and (SCRATCH / "result").read_text() == "new", f"status {status}, and standard error {err!r}")
