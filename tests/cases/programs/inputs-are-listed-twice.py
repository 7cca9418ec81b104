#!/usr/bin/env python3
"""A job is given `--input data/a.csv --input data/b.csv`, and counts the rows of every table below its folder with `find`.

Each input also shows in the listing under its base name, as a second plain file. So a walk reads every input twice,
and the count is doubled, with status 0 and no notice.
"""
from as_job import run, shipping, write
from rig import SCRATCH, verdict

(SCRATCH / "data").mkdir()
inputs = [word for name in "ab" for word in ("--input", write(f"data/{name}.csv", "1\n" * 100))]
status, out, err = run(["bash", "-c", "find . -type f -name '*.csv' -exec cat {} + | wc -l"], inputs + shipping("find", "cat", "wc"))
verdict((status, out) == (0, "200\n"), f"status {status}; 200 rows were counted as {out.strip()}, with the notices {err!r}")
