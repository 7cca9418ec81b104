#!/usr/bin/env python3
"""A Python child sends a result of 90 kB through `multiprocessing.Pipe()`, and its parent joins it and then receives.

That is a pair of sockets, which holds about 200 KiB on Linux, so the script ends at once. As a job the pair holds
64 KiB, and the job hangs for ever.
"""
from as_job import PYTHON, run, write
from rig import verdict

script = write("result.py", """
import multiprocessing
ours, theirs = multiprocessing.Pipe()
child = multiprocessing.Process(target=lambda: theirs.send(list(range(30000))))
child.start()
child.join()
print(sum(ours.recv()))
""")
status, out, err = run([PYTHON, script], limit=40)
verdict((status, out) == (0, "449985000\n"), f"status {status}, output {out!r}, and {err.strip()!r}")
