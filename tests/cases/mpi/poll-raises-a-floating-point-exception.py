#!/usr/bin/env python3
"""A program that traps invalid operations, as with gfortran's `-ffpe-trap=invalid`, polls while a long send waits for it.
The library must raise no such exception of its own, nor leave its flag set for a program that tests it.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(pathlib.Path(__file__).with_name("trapping.c"), "-lm")
with Cluster(nodes=2, cpus=1) as cluster:
    wrong = []
    for mode in ("flag", "trap"):
        status, out, err = cluster.call("run", "-n", 3, program, "--", mode)
        print(err, end="")
        if (status, out) != (0, "clean\n"):
            wrong.append(f"`{mode}` printed {out!r} and ended with status {status}")
    verdict(not wrong, "; ".join(wrong) or "the library raised no exception")
