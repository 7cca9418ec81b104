#!/usr/bin/env python3
"""A Python script asks for its user's home and name, as `import matplotlib` does for the first.

A job has no HOME, and its user 1000 has no entry in /etc/passwd, so both raise. No notice or document says what to do.
"""
from as_job import PYTHON, run, write
from rig import verdict

script = write("home.py", "import getpass, pathlib\nprint(pathlib.Path.home().is_dir(), bool(getpass.getuser()))\n")
status, out, err = run([PYTHON, script])
verdict((status, out) == (0, "True True\n"), f"status {status}, output {out!r}, and {[it for it in err.splitlines() if not it.startswith(' ')][1:]}")
