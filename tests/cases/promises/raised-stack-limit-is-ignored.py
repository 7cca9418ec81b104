#!/usr/bin/env python3
"""A program raises its stack's limit to 256 MiB, and then uses 45 MiB. That must work.
So must one that asks for nothing more than it has."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("ordinary.c"), "-fopenmp")
with Cluster(nodes=2) as cluster:
    if (out := cluster.call("run", program, "--", "limits")[1]) != "0 0\n":
        verdict(False, f"limits that ask for nothing more gave {out!r}")
    status, out, err = cluster.call("run", program, "--", "recurse")
    verdict(status == 0 and out == "200000\n", f"status {status}, with the output {out!r}. {err.strip().splitlines()[-1:]}")
