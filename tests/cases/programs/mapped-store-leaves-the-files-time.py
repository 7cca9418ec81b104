#!/usr/bin/env python3
"""A script builds a summary of a file with `make`, changes that file through `numpy.memmap`, and runs `make` again.

On a tmpfs the store moves the file's time on, and the summary is made again. As a job the time stays, so `make` keeps
the stale summary, which is delivered with status 0 and no notice.
"""
import hashlib

from as_job import PYTHON, run, shipping
from rig import SCRATCH, verdict

SCRIPT = f"""set -e
head -c 8000 /dev/zero > state
printf 'summary: state\\n\\tmd5sum state > summary\\n' > Makefile
make -s
sleep 1.1
{PYTHON} -c 'import numpy; state = numpy.memmap("state", mode="r+"); state[:] = 7; state.flush()'
make -s
"""
status, out, err = run(["bash", "-c", SCRIPT], shipping("/bin/sh", PYTHON, "make", "head", "sleep", "md5sum"))
got, want = (SCRATCH / "summary").read_text().split()[0], hashlib.md5(b"\7" * 8000).hexdigest()
verdict((status, got) == (0, want), f"status {status}; the summary says {got}, and the file's sum is {want}")
