#!/usr/bin/env python3
"""A script writes a file of 4 MB, maps its second half for writing and all of it for reading, both shared, and fills that half.

The reading view must show the stores. It is a copy and shows zeros, with status 0. The notice about such copies is not
given, since no `write` was called.
"""
from as_job import PYTHON, run, write
from rig import verdict

script = write("views.py", """
import numpy
with open("table", "wb") as file:
    for _ in range(100):
        file.write(bytes(40960))
half = numpy.memmap("table", mode="r+", offset=2048000)
whole = numpy.memmap("table", mode="r")
half[:] = 1
half.flush()
print(whole.sum())
""")
status, out, err = run([PYTHON, script])
verdict((status, out) == (0, "2048000\n"), f"status {status}; the sum is {out.strip()} for 2048000, with the notices {err!r}")
