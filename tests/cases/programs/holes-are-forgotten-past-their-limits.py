#!/usr/bin/env python3
# Expected to fail.
"""`lseek` and `stat` must show all of 200 holes in a file, and those of 40 files."""
from linux_corners import compare

compare("many-holes", "many-sparse-files")
