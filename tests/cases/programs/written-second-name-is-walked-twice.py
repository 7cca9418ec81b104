#!/usr/bin/env python3
"""A job is given `--input data/set`, and writes in a folder that has its base name. A walk must still find each input once."""
from as_job import run, shipping, write
from rig import SCRATCH, verdict

(SCRATCH / "data/set").mkdir(parents=True)
write("data/set/a.csv", "1\n")
status, out, err = run(["bash", "-c", "mkdir set && echo > set/index && find . -name '*.csv'"], ["--input", "data/set", *shipping("find")])
verdict((status, len(out.split())) == (0, 1), f"status {status}; the walk found {out.split()}. {err}")
