#!/usr/bin/env python3
"""A Python script asks psutil for its own memory, as each of joblib's workers does whenever psutil is installed.

As a job psutil raises NoSuchProcess for the process that asks, and no notice says why. So scikit-learn with `n_jobs=2`
dies with TerminatedWorkerError.
"""
from as_job import PYTHON, natively, run, write
from rig import skip, verdict

if natively([PYTHON, "-c", "import psutil"])[0] != 0:
    skip("psutil is not installed")
script = write("memory.py", "import psutil\nprint(psutil.Process().memory_info().rss > 0)\n")
status, out, err = run([PYTHON, script])
verdict((status, out) == (0, "True\n"), f"status {status}, output {out!r}, and {[it for it in err.splitlines() if it.startswith(('psutil', 'FileNot'))]}")
