#!/usr/bin/env python3
"""A variable that is given twice with --env must have its later value, as it has with `env`."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("surroundings.c"))
with Cluster(nodes=2) as cluster:
    status, out, err = cluster.call("run", "--env", "MODE=default", "--env", "MODE=chosen", program, "--", "variable", "MODE")
    verdict((status, out) == (0, "chosen\n"), f"status {status}, and the program saw {out.strip()!r} {err.strip()}")
