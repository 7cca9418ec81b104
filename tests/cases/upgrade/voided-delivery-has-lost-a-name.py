#!/usr/bin/env python3
"""A delivery that 0.1.0 began has been voided. One file had left by its checkpoint, which so lacks that file's name.
Both files should be delivered after the upgrade."""
from old_delivery import check_old_delivery

check_old_delivery("first")
