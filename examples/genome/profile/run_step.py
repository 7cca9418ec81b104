#!/usr/bin/env python3
"""Runs one of Snakemake's job scripts on this machine, with a `bash` that sends the rule's command to the cluster."""

import os
import sys
from pathlib import Path

script = sys.argv[1]
os.environ["STEP_PROPERTIES"] = Path(script).read_text().split("# properties = ")[1].splitlines()[0]
os.environ["STEP_PATH"] = os.environ["PATH"]
os.environ["PATH"] = f"{Path(__file__).resolve().parent}/bin:{os.environ['PATH']}"
os.execv("/bin/sh", ["sh", script])
