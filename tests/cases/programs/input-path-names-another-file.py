#!/usr/bin/env python3
"""A job compares a table with its backup: `--input data/a.csv --input backup/data`, and `cat data/a.csv backup/data/a.csv`.

The folder's base name `data` takes over the path `data/a.csv`, so the job reads the backup twice, with status 0 and no
notice. It must read the file that was named by that path, or be refused.
"""
from as_job import run, write
from rig import SCRATCH, verdict

for folder, text in (("data", "new\n"), ("backup/data", "old\n")):
    (SCRATCH / folder).mkdir(parents=True)
    write(f"{folder}/a.csv", text)
status, out, err = run(["cat", "data/a.csv", "backup/data/a.csv"], ["--input", "data/a.csv", "--input", "backup/data"])
verdict((status, out) == (0, "new\nold\n"), f"status {status}, output {out!r}, and notices {err!r}")
