#!/usr/bin/env python3
"""A job must see an empty folder among its inputs, as the program does when it runs by itself."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("surroundings.c"))
(SCRATCH / "data/pending").mkdir(parents=True)
(SCRATCH / "data/settings").write_text("none\n")
with Cluster(nodes=2) as cluster:
    status, out, err = cluster.call("run", "--input", "data", program, "--", "folder", "data/pending")
    verdict((status, out) == (0, "present\n"), f"status {status}, and the folder is {out.strip()} {err.strip()}")
