#!/usr/bin/env python3
"""As voided-delivery-has-lost-a-name.py, but the checkpoint comes just after that file's last byte has left, and before it is stored."""
from old_delivery import check_old_delivery

check_old_delivery("first", is_any_stored=False)
