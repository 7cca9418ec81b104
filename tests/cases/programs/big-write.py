#!/usr/bin/env python3
# Expected to fail.
"""A program prints 3.4 MB with one write(1, ...). Linux takes it all, whether the output is a file or a pipe.
Tidewater takes the first MiB, so the job succeeds with the rest of its output missing."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent
program = build(HERE / "big-write.c")
native = subprocess.run([program], capture_output=True, text=True, check=True).stdout
with Cluster(nodes=2) as cluster:
    status, out, err = cluster.call("run", program)
if status is None:
    cannot_tell("the job did not end")
verdict(out == native or status != 0, f"status {status}, with {len(out)} of {len(native)} bytes, and on standard error {err!r}")
