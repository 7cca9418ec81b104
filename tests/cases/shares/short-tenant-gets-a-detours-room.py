#!/usr/bin/env python3
# Runs alone.
"""waiting-thread-takes-a-detours-room.py, judged only by whether the heavy tenant gets onto the large node."""
import runpy
import sys
from pathlib import Path

sys.argv.append("any-orders")
runpy.run_path(str(Path(__file__).with_name("waiting-thread-takes-a-detours-room.py")))
