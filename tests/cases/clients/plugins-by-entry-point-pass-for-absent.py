#!/usr/bin/env python3
"""A script applies the installed plugins that `importlib.metadata.entry_points` lists. As a job it finds none, and succeeds with another answer.

"An installed module whose name is only computed never passes for absent" (PROGRAMS.md). Its module is withheld, but its `.dist-info` is just left out.
With CONTROL=1 the script imports the plugin by name too.
"""
from client_rig import CONTROL, make_venv, same_as_native, write

venv, packages = make_venv()
write({"doubler.py": "def apply(x): return 2 * x\n", "doubler-1.0.dist-info/METADATA": "Metadata-Version: 2.1\nName: doubler\nVersion: 1.0\n",
       "doubler-1.0.dist-info/RECORD": "doubler.py,,\n", "doubler-1.0.dist-info/entry_points.txt": "[lab.corrections]\ndouble = doubler:apply\n"}, packages)
write({"main.py": ("import doubler\n" if CONTROL else "") + """from importlib.metadata import entry_points
x = 21
for plugin in entry_points(group="lab.corrections"):
    x = plugin.load()(x)
print(x)
"""})
same_as_native([], venv / "bin/python", "main.py")
