#!/usr/bin/env python3
"""An installed package imports three others as it loads: in a one-line `try`, after a semicolon, and below a comment with the word "class".

`run` ships the packages that are imported as a package loads (N3). It misses all three, and the job succeeds on the fallbacks.
CONTROL=1 writes each import on a plain line.
"""
# Expected to fail.
from client_rig import CONTROL, make_venv, same_as_native, write

venv, packages = make_venv()
forms = {"first": "try: import first", "second": "try:\n    import os; import second", "third": "try:  # for the base class\n    import third"}
if CONTROL:
    forms = {name: f"try:\n    import {name}" for name in forms}
source = "".join(f"{form}\nexcept ImportError:\n    {name} = None\n" for name, form in forms.items())
write({"solver.py": source} | {f"{name}.py": "" for name in forms}, packages)
same_as_native([], venv / "bin/python3", "-c", "import solver; print(*map(bool, (solver.first, solver.second, solver.third)))")
