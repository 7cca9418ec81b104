#!/usr/bin/env python3
"""A user's patched version of an installed package lies on PYTHONPATH.

The job should run that version, or say that it cannot. It silently runs the installed one. The script has no fallback.
CONTROL=1 gives `--image` and `--env PYTHONPATH`.
"""
import os

from client_rig import CONTROL, PROJECT, make_venv, same_as_native, write

venv, packages = make_venv()
write({"solver.py": "ANSWER = 41\n"}, packages)
write({"patched/solver.py": "ANSWER = 42\n"})
os.environ["PYTHONPATH"] = str(PROJECT / "patched")
same_as_native(["--image=patched", "--env=PYTHONPATH"] * CONTROL, venv / "bin/python3", "-c", "import solver; print(solver.ANSWER)")
