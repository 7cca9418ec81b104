#!/usr/bin/env python3
"""A cancelled job that recovers as a whole has no room for all its ranks at once. Those that have delivered their files must make way for the rest.

They used to keep their memory, so the job never ended."""

import runpy
import sys
from pathlib import Path

sys.argv += ["--recovery", "job"]
runpy.run_path(
    str(Path(__file__).with_name("cancelled-job-runs-on-in-a-full-cluster.py"))
)
