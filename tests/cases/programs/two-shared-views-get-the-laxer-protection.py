#!/usr/bin/env python3
"""A process maps a page of a file twice, shared, and uses the stricter mapping in a way that only the other allows. That must fault.
Both must show all stores, by calls and other processes too, and a futex must be the same through either."""
from linux_corners import compare

compare("two-protections", "mirrors", "mirrored-futex")
