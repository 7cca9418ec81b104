#!/usr/bin/env python3
"""As rerun-after-the-upgrade-replaces-anothers-result.py, but the first array is removed before the rerun."""
import os
import runpy
from pathlib import Path

os.environ["REMOVE_FIRST"] = "1"
runpy.run_path(str(Path(__file__).with_name("rerun-after-the-upgrade-replaces-anothers-result.py")))
