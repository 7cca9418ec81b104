#!/usr/bin/env python3
"""A script walks a small folder with `os.scandir`, adds up each file, and renames it to mark it as done.

On a tmpfs and on ext4 each file is seen once. As a job, the listing also returns names that were made after it began,
so files are counted twice or more, with status 0 and no notice.
"""
from as_job import PYTHON, run, write
from rig import verdict

SIZES = (3, 5, 10, 20, 40, 100)
script = write("total.py", f"""
import os
for count in {SIZES}:
    folder = f"batch{{count}}"
    os.mkdir(folder)
    for i in range(count):
        with open(f"{{folder}}/sample{{i}}.txt", "w") as file:
            file.write("1")
    total = 0
    for entry in os.scandir(folder):
        with open(entry.path) as file:
            total += int(file.read())
        os.rename(entry.path, f"{{folder}}/done-{{entry.name}}")
    print(total)
""")
status, out, err = run([PYTHON, script])
totals = tuple(map(int, out.split()))
verdict((status, totals) == (0, SIZES), f"folders of {SIZES} files gave the totals {totals}, with status {status}")
