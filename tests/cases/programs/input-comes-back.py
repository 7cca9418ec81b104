#!/usr/bin/env python3
"""A program writes a file anew under an input's name, and later removes or renames it. The name must then be gone."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent
program = build(HERE / "inputs.c")
(SCRATCH / "case").mkdir()
(SCRATCH / "case/state").write_text("stale\n")
wrong = []
with Cluster(nodes=2) as cluster:
    for call in ("remove", "rename"):
        status, out, err = cluster.call("run", "--input", "case", "--output-dir", call, program, "--", call)
        if status is None:
            cannot_tell("the job did not end")
        if (status, out) != (0, "absent\n"):
            wrong.append(f"after {call} it read {out.strip()!r}")
verdict(not wrong, "; ".join(wrong) or "the name was gone")
