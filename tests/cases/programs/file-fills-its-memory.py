#!/usr/bin/env python3
"""A program that may use 140 MiB writes a file of 135 MiB. All of it must be there."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent
program = build(HERE / "file-fills-its-memory.c")
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call("run", "--memory", "140MiB", program)
if status is None:
    cannot_tell("the job did not end")
verdict((status, out) == (0, "135 MiB\n"), f"status {status}, with {out.strip()!r} and {err.strip()!r}")
