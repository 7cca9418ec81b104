#!/usr/bin/env python3
"""A user runs the Python of a virtual environment that was made with `python3 -m venv --copies`.

Python goes with its standard library, however it is named (N3). This one goes without, and dies as it starts.
CONTROL=1 makes the environment with links.
"""
# Expected to fail.
from client_rig import CONTROL, make_venv, same_as_native

venv, _ = make_venv("--symlinks" if CONTROL else "--copies")
same_as_native([], venv / "bin/python3", "-c", "print(6 * 7)")
