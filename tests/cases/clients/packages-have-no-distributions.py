#!/usr/bin/env python3
"""`importlib.metadata.packages_distributions()` must know the packages that the script does not import too."""
from client_rig import make_venv, same_as_native, write

venv, packages = make_venv()
for name, listing, text in ("old", "top_level.txt", "old_module\n"), ("new", "RECORD", "new_module.py,,\n"):
    write({f"{name}_module.py": "", f"{name}-1.dist-info/METADATA": f"Name: {name}\nVersion: 1\n", f"{name}-1.dist-info/{listing}": text}, packages)
same_as_native([], venv / "bin/python", "-c", "import importlib.metadata as m; print(sorted(m.packages_distributions().items()))")
