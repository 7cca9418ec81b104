#!/usr/bin/env python3
"""A pthread ends while it holds a robust mutex. The next to lock it must get EOWNERDEAD."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent
program = build(HERE / "threads.c")
subprocess.run([program, "robust"], check=True, capture_output=True)
with Cluster(nodes=2) as cluster:
    status, out, err = cluster.call("run", program, "--", "robust", limit=15)
verdict((status, out) == (0, "done\n"), f"status {status} (None is a hang), and standard error {err.strip()!r}")
