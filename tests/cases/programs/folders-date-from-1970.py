#!/usr/bin/env python3
"""A job is given `--input data/raw/a.csv`, writes a result in `data`, and packs that folder with `shutil.make_archive(..., "zip")`.

A folder that only an input's path implies has the time 0, which a ZIP file cannot hold, so the job fails. So has a
folder of an image.
"""
from as_job import PYTHON, run, write
from rig import SCRATCH, verdict

(SCRATCH / "data/raw").mkdir(parents=True)
script = write("pack.py", """
import shutil
with open("data/sum.txt", "w") as result:
    print(sum(map(int, open("data/raw/a.csv"))), file=result)
shutil.make_archive("all", "zip", "data")
""")
status, out, err = run([PYTHON, script], ["--input", write("data/raw/a.csv", "1\n2\n")])
verdict(status == 0 and (SCRATCH / "all.zip").exists(), f"status {status}, and {[it for it in err.splitlines() if it.startswith('ValueError')]}")
