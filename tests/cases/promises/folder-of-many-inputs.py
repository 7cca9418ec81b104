#!/usr/bin/env python3
"""A job's input is a folder of 20,000 files, whose names do not fit in its description. It must see each with its own contents."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

FILES = 20_000
program, folder = build(Path(__file__).with_name("many-inputs.c")), SCRATCH / "reads"
(folder / "empty").mkdir(parents=True)
for number in range(FILES):
    name = f"sample-{number:08}.fastq"
    (folder / name).write_text(name * (number % 300))
with Cluster(nodes=2) as cluster:
    status, out, err = cluster.call("run", "--input", folder, program, input=b"piped\n", limit=120)
    verdict((status, out) == (0, f"{FILES} piped\n"), f"status {status}, with the output {out!r}. {err.strip()}")
