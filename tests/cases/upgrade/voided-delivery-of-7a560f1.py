#!/usr/bin/env python3
"""A delivery that 7a560f1 began, and that has been voided, must begin again after the upgrade."""
from old_delivery import check_old_delivery

check_old_delivery()
