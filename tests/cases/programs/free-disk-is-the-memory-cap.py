#!/usr/bin/env python3
"""Under `--memory 128MiB`, a program checks that its folder has room for 300 MiB, as many do before they start.

`statvfs` reports the free memory, so the check says no, though such a file can be written.
"""
from as_job import PYTHON, run, write
from rig import verdict

script = write("room.py", """
import os, shutil
print(shutil.disk_usage(".").free >> 20)
with open("large", "wb") as file:
    for _ in range(300):
        file.write(b"x" * (1 << 20))
os.remove("large")
""")
status, out, err = run([PYTHON, script], ["--memory", "128MiB"], limit=150)
verdict(status == 0 and int(out) >= 300, f"it was told of {out.strip()} MiB free, and writing 300 MiB ended with status {status}")
