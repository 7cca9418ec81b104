#!/usr/bin/env python3
"""A project has a folder `data` of tables, and its script `src/main.py` imports the package `src/data`. It is run with `--input data`.

`run` ships the modules that a script names from its folder (N3). It leaves out any whose path has a part with an input's name,
so the import fails. CONTROL=1 gives the package another name.
"""
# Expected to fail.
from client_rig import CONTROL, PYTHON, need, same_as_native, write

need(PYTHON)
package = "loading" if CONTROL else "data"
write({"data/a.csv": "1\n", f"src/{package}/__init__.py": "def load(path): return int(open(path).read())\n",
       "src/main.py": f"from {package} import load\nprint(load('data/a.csv'))\n"})
same_as_native(["--input", "data"], PYTHON, "src/main.py")
