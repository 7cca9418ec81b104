#!/usr/bin/env python3
# Runs alone.
# Expected to fail.
"""checkpoints-eat-shares.py, on nodes that pace their workers, as those without privilege do."""
import runpy
import sys
from pathlib import Path

sys.argv.append("paced")
runpy.run_path(str(Path(__file__).with_name("checkpoints-eat-shares.py")))
