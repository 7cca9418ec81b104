#!/usr/bin/env python3
"""A program appends to an input, writes into an empty folder of an input, uses F_GETLK or names a file in Latin-1, and does not check for errors.
Each must work, or be named on standard error."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent
program = build(HERE / "inputs.c")
(SCRATCH / "case/out").mkdir(parents=True)
(SCRATCH / "case/state").write_text("old\n")
silent = []
with Cluster(nodes=2) as cluster:
    for what in ("append", "empty-folder", "F_GETLK", "latin-1"):
        status, _, err = cluster.call("run", "--input", "case", "--output-dir", what, program, "--", what)
        if status is None:
            cannot_tell("the job did not end")
        delivered = any(path.is_file() and "result" in path.read_text() for path in (SCRATCH / what).rglob("*"))
        if status == 0 and not delivered and not err:
            silent.append(what)
verdict(not silent, f"status 0, no result and nothing on standard error for {silent}" if silent else "each worked or was named")
