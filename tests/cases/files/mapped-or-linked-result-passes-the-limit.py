#!/usr/bin/env python3
"""Under a limit of 100 MiB, a lone thread stores 1 MiB through a mapping of a sparse file of 120 MiB, or gives a file of 30 MiB three more names.
Either a call is refused, or the results are delivered. With CONTROL=1 it uses `write`, and makes no link."""
from limit_rig import CONTROL, judge

judge(*[("unmapped", 120), ("link", 0)] if CONTROL else [("map", 120), ("link", 3)])
