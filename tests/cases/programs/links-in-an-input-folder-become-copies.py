#!/usr/bin/env python3
"""An input folder has two runs, and a symbolic link `latest` to the second. A job counts the rows in it with `find -type f`.

Natively `find` and `os.walk` pass over the link. In a job it is a real folder with a copy of each file, so the second
run is counted twice, with status 0 and no notice.
"""
from as_job import run, shipping, write
from rig import SCRATCH, verdict

for name in ("run1", "run2"):
    (SCRATCH / "data" / name).mkdir(parents=True)
    write(f"data/{name}/rows.csv", "1\n" * 100)
(SCRATCH / "data/latest").symlink_to("run2")
status, out, err = run(["bash", "-c", "find data -type f -exec cat {} + | wc -l"], ["--input", "data", *shipping("find", "cat", "wc")])
verdict((status, out) == (0, "200\n"), f"status {status}; 200 rows were counted as {out.strip()}, with the notices {err!r}")
