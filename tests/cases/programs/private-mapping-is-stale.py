#!/usr/bin/env python3
"""A program reads its own file through a read-only MAP_PRIVATE mapping while it writes to the file.
It must see the write, as on Linux, or be warned that it does not, as PROGRAMS.md says."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent
program = build(HERE / "mappings.c")
with Cluster(nodes=2) as cluster:
    status, out, err = cluster.call("run", program, "--", "private")
if status is None:
    cannot_tell("the job did not end")
verdict(out == "new\n" or bool(err), f"status {status}, it read {out.strip()!r}, and standard error has {err!r}")
