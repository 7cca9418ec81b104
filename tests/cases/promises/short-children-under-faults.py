#!/usr/bin/env python3
"""Parents whose short children run inline are moved and crashed, and keep the promises that spawners_rig.py lists."""
from spawners_rig import check

check(width=2, prints=100, round_size=1000, has_odd_children=True)
