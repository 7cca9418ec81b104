#!/usr/bin/env python3
"""A script puts `os.path.dirname(__file__) + "/src"` first on its path. The job silently imports the older, installed package of that name instead.

imports.py joins the string "/src" as an absolute path, and ships nothing (PROGRAMS.md, Python). With CONTROL=1 the script uses os.path.join.
"""
from client_rig import CONTROL, make_venv, same_as_native, write

venv, packages = make_venv()
write({"model/__init__.py": "VERSION = 'installed last year'\n"}, packages)
folder = 'os.path.join(here, "src")' if CONTROL else 'here + "/src"'
write({"src/model/__init__.py": "VERSION = 'working copy'\n", "main.py": f"""import os, sys
here = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, {folder})
import model
print(model.VERSION)
"""})
same_as_native([], venv / "bin/python", "main.py")
