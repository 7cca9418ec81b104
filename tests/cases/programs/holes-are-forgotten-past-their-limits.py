#!/usr/bin/env python3
"""`lseek` and `stat` must show all of 10,000 holes in a file, those of 40 files, and those that a mapping has left."""
from linux_corners import compare

compare("many-holes", "vast-numbers-of-holes", "many-sparse-files", "mapped-holes")
