#!/usr/bin/env python3
"""Two names of one symbolic link share its inode, and renaming one to the other does nothing."""
from linux_corners import compare

compare("twin-links")
