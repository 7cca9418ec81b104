#!/usr/bin/env python3
# Expected to fail.
"""A job's input is a folder of 5,000 files. It must see them all. Instead it is refused, since their names do not fit in the job's description."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

FILES = 5000
program, folder = build(Path(__file__).with_name("ordinary.c"), "-fopenmp"), SCRATCH / "reads"
folder.mkdir()
for number in range(FILES):
    (folder / f"sample-{number:08}.fastq").write_text("ACGT\n")
with Cluster(nodes=2) as cluster:
    status, out, err = cluster.call("run", "--input", folder, program, "--", "count", limit=120)
    verdict((status, out) == (0, f"{FILES}\n"), f"status {status}, with the output {out!r}. {err.strip()}")
