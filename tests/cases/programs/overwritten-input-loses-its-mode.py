#!/usr/bin/env python3
"""A case's folder is an input, and has the results of an earlier run. The job writes over one with `cp`, and over a private one with `>`.

On Linux a file that is written over keeps its mode. As a job the first is delivered with mode 0000, so that its owner
cannot read it, and the private one becomes readable by all. The status is 0, with no notice.
"""
import os

from as_job import run, write
from rig import SCRATCH, verdict

os.umask(0o022)
(SCRATCH / "case").mkdir()
WANT = {"result": "644", "patients": "600"}
for name, mode in WANT.items():
    (SCRATCH / write(f"case/{name}", "old\n")).chmod(int(mode, 8))
status, out, err = run(["bash", "-c", "echo new > draft; cp draft case/result; echo new > case/patients"],
                       ["--input", "case", "--with", "cp", "--overwrite"])
modes = {name: f"{(SCRATCH / 'case' / name).stat().st_mode & 0o777:03o}" for name in WANT}
verdict((status, modes) == (0, WANT), f"status {status}; the modes were {WANT}, and are {modes}")
