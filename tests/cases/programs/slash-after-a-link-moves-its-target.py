#!/usr/bin/env python3
"""A script runs `mv current/ old`, where `current` is a symbolic link to a folder, as a glob such as `*/` spells it.

Linux refuses with ENOTDIR. A job renames the folder that the link leads to, so its files are delivered under another
name. `rmdir link/` likewise removes the target.
"""
from as_job import run, shipping
from rig import SCRATCH, verdict

SCRIPT = "mkdir results; echo 1 > results/table; ln -s results current; mv current/ old; true"
status, out, err = run(["bash", "-c", SCRIPT], shipping("mkdir", "ln", "mv"))
places = [name for name in ("results", "old") if (SCRATCH / name / "table").exists()]
verdict((status, places) == (0, ["results"]), f"status {status}, and the table is in {places}")
