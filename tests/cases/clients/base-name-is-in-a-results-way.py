#!/usr/bin/env python3
"""`sort -o a.txt raw/a.txt` cannot make its result, since the input's unlisted base name is there."""
from client_rig import CONTROL, same_as_native, write

write({"raw/a.txt": "b\na\n"})
same_as_native(["--input", "raw/a.txt", "--with", "sort", "--with", "cat"], "sh", "-c", "sort -o $0 raw/a.txt; cat $0", "b.txt" if CONTROL else "a.txt")
