#!/usr/bin/env python3
# Expected to fail.
"""A program maps its file MAP_SHARED and read-only, makes the mapping writable with mprotect, stores to it and calls msync.
The stores should reach the file, or one of the calls should fail. All succeed, the job exits 0, and the file has its old contents."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent
program = build(HERE / "mappings.c")
with Cluster(nodes=2) as cluster:
    status, _, err = cluster.call("run", program, "--", "shared")
if status is None:
    cannot_tell("the job did not end")
if status != 0:
    verdict(True, f"it failed: {err.strip()}")
contents = (SCRATCH / "result").read_text()
verdict(contents == "new", f"status 0, the file holds {contents!r}, and standard error {err!r}")
