#!/usr/bin/env python3
"""What /proc says of a child's CPU time, memory and transfers must agree with its own `getrusage`, and with its parent's `wait4` and `times`."""
from linux_corners import compare

compare("measures")
