#!/usr/bin/env python3
"""A thread writes 150 MiB under a limit of 200 MiB, and maps the file read-only. With CONTROL=1 it does not map it."""
from steps_rig import CONTROL, judge

judge("200MiB", "w result 150" + ("" if CONTROL else " m result"), 150)
