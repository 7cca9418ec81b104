#!/usr/bin/env python3
"""A tenant's only thread appends to 20 files in turn, or fills one out of order, until it gets EDQUOT. What it wrote before that must be
delivered. With CONTROL=1 it appends to one file."""
from limit_rig import CONTROL, judge

judge(*[("split", 1)] if CONTROL else [("split", 20), ("tiles", 200), ("slots", 250)])
