#!/usr/bin/env python3
"""Runs one of Snakemake's job scripts on this machine, with a Snakemake that sends each rule's command to the cluster."""

import os
import shlex
import sys
from pathlib import Path

script = Path(sys.argv[1]).read_text()
before, snakemake, after = script.rpartition(" -m snakemake --snakefile ")
if not snakemake:
    sys.exit("this profile needs the job scripts of Snakemake 7")
ours = shlex.quote(str(Path(__file__).resolve().with_name("rules_as_jobs.py")))
Path(sys.argv[1]).write_text(f"{before} {ours} --snakefile {after}")
os.execv("/bin/sh", ["sh", sys.argv[1]])
