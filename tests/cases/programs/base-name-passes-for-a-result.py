#!/usr/bin/env python3
"""A Makefile sorts raw/names.txt into names.txt, and takes the first line of that. The job has `--input raw/names.txt`.

The input also exists under its base name, so `make` takes the raw file for the finished one and skips the sort.
The wrong line is delivered, with status 0 and no notice.
"""
from as_job import run, shipping, write
from rig import SCRATCH, verdict

(SCRATCH / "raw").mkdir()
rules = "first.txt: names.txt\n\thead -n 1 $< > $@\nnames.txt: raw/names.txt\n\tsort $< > $@\n"
inputs = ["--input", write("raw/names.txt", "pear\napple\n"), "--input", write("Makefile", rules)]
status, out, err = run(["make", "-s"], inputs + shipping("/bin/sh", "sort", "head"))
first = (SCRATCH / "first.txt").read_text()
verdict((status, first) == (0, "apple\n") or "names.txt" in err, f"status {status}, first.txt has {first!r}, and the notices are {err!r}")
