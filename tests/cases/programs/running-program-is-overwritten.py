#!/usr/bin/env python3
"""A program's file cannot be written or cut while any process runs it, nor executed while it is open for writing."""
from linux_corners import compare

compare("busy-program")
