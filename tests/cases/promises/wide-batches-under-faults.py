#!/usr/bin/env python3
"""Parents whose batches of short children are wider than any loan are moved and crashed, and keep the promises that spawners_rig.py lists."""
from spawners_rig import check

check(width=50, prints=140, round_size=3000, has_odd_children=False)
