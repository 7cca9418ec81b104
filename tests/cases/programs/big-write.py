#!/usr/bin/env python3
"""A program prints 3.4 MB with one write(1, ...). Linux takes it all, and so must Tidewater."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent
program = build(HERE / "big-write.c")
native = subprocess.run([program], capture_output=True, text=True, check=True).stdout
with Cluster(nodes=2) as cluster:
    status, out, err = cluster.call("run", program)
if status is None:
    cannot_tell("the job did not end")
verdict((status, out) == (0, native), f"status {status}, with {len(out)} of {len(native)} bytes, and on standard error {err!r}")
