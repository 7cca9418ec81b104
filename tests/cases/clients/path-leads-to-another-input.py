#!/usr/bin/env python3
"""A user compares a file with its backup: `run --input data/x.txt --input backup/data diff -- data/x.txt backup/data/x.txt`.

Each input should be found by the relative path that named it, or `run` should refuse the clash. Instead `data/x.txt`
is the backup's file, since the folder's base name `data` wins without a word. So diff finds no difference, and exits with 0.
CONTROL=1 gives the backup's folder another base name.
"""
from client_rig import CONTROL, need, same_as_native, write

need("diff")
backup = "backup/old" if CONTROL else "backup/data"
write({"data/x.txt": "new\n", f"{backup}/x.txt": "old\n"})
same_as_native(["--input", "data/x.txt", "--input", backup], "diff", "data/x.txt", f"{backup}/x.txt")
