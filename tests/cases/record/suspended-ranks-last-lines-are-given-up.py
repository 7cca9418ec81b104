#!/usr/bin/env python3
"""An ending job must deliver a suspended rank's last output. If its own stopped ranks held the room for that, it gave the output up after 10 s, with a notice."""
import runpy
import sys
from pathlib import Path

sys.argv.append("whole")
runpy.run_path(str(Path(__file__).with_name("ending-job-keeps-out-its-own-suspended-rank.py")))
