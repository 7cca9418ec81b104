#!/usr/bin/env python3
"""A script imports an installed module whose name it computes. The job must succeed, as a native run does."""
from client_rig import make_venv, same_as_native, write

venv, packages = make_venv()
write({"backend_2.py": "X = 1"}, packages)
same_as_native([], venv / "bin/python", "-c", "print(__import__('backend_%d' % 2).X)")
