#!/usr/bin/env python3
"""A user has a newer version of a package from `pip install --user`, and the installation has an older one.

The job should run the version that the same command runs natively. It runs the older one, says nothing, and succeeds.
CONTROL=1 has no package in the user's folder.
"""
import os
from pathlib import Path

from client_rig import CONTROL, PYTHON, native, need, same_as_native, write
from rig import SCRATCH, skip

os.environ["HOME"] = str(SCRATCH / "home")
for name in "PYTHONUSERBASE", "PYTHONNOUSERSITE":
    os.environ.pop(name, None)
need(PYTHON)
if native(PYTHON, "-c", "import six")[0]:
    skip("the system's Python has no six")
if not CONTROL:
    site = Path(native(PYTHON, "-c", "import site; print(site.getusersitepackages())")[1].strip())
    write({"six.py": "__version__ = '99.0'\n"}, site)
write({"main.py": "import six\nprint(six.__version__)\n"})
same_as_native([], PYTHON, "main.py")
