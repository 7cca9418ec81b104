#!/usr/bin/env python3
"""A delivery that 0.1.0 began, and that has been voided, must begin again after the upgrade."""
from old_delivery import check_old_delivery

check_old_delivery()
