#!/usr/bin/env python3
"""As failed-store-skips-the-last-checkpoint.py, but that checkpoint takes over 30 s."""
import os
import runpy
from pathlib import Path

os.environ["SLOW_DISKS"] = "1"
runpy.run_path(str(Path(__file__).with_name("failed-store-skips-the-last-checkpoint.py")))
