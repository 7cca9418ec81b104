#!/usr/bin/env python3
# Expected to fail.
"""A program writes a file anew under an input's name, and later removes or renames it. The name should then be gone.
The call succeeds, but the input reappears under that name, so the program reads stale data that it has overwritten and deleted."""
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
        if status == 0 and out != "absent\n":
            wrong.append(f"after {call} it read {out.strip()!r}")
verdict(not wrong, "; ".join(wrong) or "the name was gone, or the call failed")
