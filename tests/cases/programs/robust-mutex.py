#!/usr/bin/env python3
# Expected to fail.
"""A pthread ends while it holds a robust mutex. The next to lock it should get EOWNERDEAD, or the job should fail with an error.
set_robust_list reports success and does nothing, so the job waits for ever."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent
program = build(HERE / "threads.c")
subprocess.run([program, "robust"], check=True, capture_output=True)
with Cluster(nodes=2) as cluster:
    status, out, err = cluster.call("run", program, "--", "robust", limit=15)
verdict(status is not None, f"status {status} (None is a hang), and standard error {err.strip()!r}")
