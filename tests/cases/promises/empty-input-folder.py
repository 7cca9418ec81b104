#!/usr/bin/env python3
"""A job must see an empty folder among its inputs, as the program does when it runs by itself."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("surroundings.c"))
(SCRATCH / "data/pending").mkdir(parents=True)
(SCRATCH / "data/settings").write_text("none\n")
with Cluster(nodes=2) as cluster:
    status, out, err = cluster.call("run", "--input", "data", program, "--", "folder", "data/pending")
    if (status, out) != (0, "present\n"):
        verdict(False, f"status {status}, and the folder is {out.strip()} {err.strip()}")
    (SCRATCH / "case/out").mkdir(parents=True)
    status, _, err = cluster.call("run", "--input", "case", "--output-dir", "got", build(Path(__file__).parent / "../programs/inputs.c"), "--", "empty-folder")
    verdict(status == 0 and (SCRATCH / "got/case/out/state").exists(), f"a job that wrote into an empty folder had status {status}. {err.strip()}")
