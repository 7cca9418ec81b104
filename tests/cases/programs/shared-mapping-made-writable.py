#!/usr/bin/env python3
"""A program maps its file MAP_SHARED and read-only, and makes the mapping writable with mprotect.
Shared, writable mappings are not supported, so the call must fail with a notice. Otherwise the stores would be lost."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent
program = build(HERE / "mappings.c")
with Cluster(nodes=2) as cluster:
    status, _, err = cluster.call("run", program, "--", "shared")
verdict(status == 1 and "a shared, writable mapping" in err, f"status {status}, and standard error {err!r}")
