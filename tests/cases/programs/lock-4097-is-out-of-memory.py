#!/usr/bin/env python3
"""A Python script makes a `multiprocessing.Lock` for each of 5,000 bins. Each is a shared mapping of one page.

A job refuses the 4,097th with ENOMEM, though memory is free. No notice or document names that limit.
"""
from as_job import PYTHON, run, write
from rig import verdict

script = write("bins.py", "import multiprocessing\nprint(len([multiprocessing.Lock() for _ in range(5000)]))\n")
status, out, err = run([PYTHON, script])
said = [line for line in err.splitlines() if line.startswith(("OSError", "tidewater"))]
verdict((status, out) == (0, "5000\n"), f"status {status}, and {said}")
