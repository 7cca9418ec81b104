#!/usr/bin/env python3
"""A script imports only json. A package beside it, which it never names, has a link to a disk that is not mounted."""
from client_rig import CONTROL, PROJECT, PYTHON, same_as_native, write

write({"other/__init__.py": "", "main.py": "import json; print(1)" if CONTROL else "import importlib; importlib.import_module('json'); print(1)"})
(PROJECT / "other/data").symlink_to("/not/mounted")
same_as_native([], PYTHON, "main.py")
