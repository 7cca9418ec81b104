#!/usr/bin/env python3
# Expected to fail.
"""An ending job should deliver a suspended rank's last output. If its own stopped ranks hold the room for that, it gives the output up after 10 s, with a notice."""
import runpy
import sys
from pathlib import Path

sys.argv.append("whole")
runpy.run_path(str(Path(__file__).with_name("ending-job-keeps-out-its-own-suspended-rank.py")))
