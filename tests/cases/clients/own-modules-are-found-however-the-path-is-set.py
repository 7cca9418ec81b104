#!/usr/bin/env python3
"""A script's own module must not pass for absent, whoever puts its folder on the path and whoever imports it."""
from client_rig import PROJECT, make_venv, write
from rig import Cluster, verdict

venv, packages = make_venv()
write({"framework.py": "from settings import X\ndef check():\n    import tests"}, packages)
write(dict.fromkeys(["a/b/src/one.py", "a/b/lib/python/two.py", "top/three.py", "a/b/settings.py"], "X = 1"))
write({"a/b/paths.py": "import os, sys\nsys.path.append(os.path.join(os.path.dirname(__file__), 'src'))"})
# Nothing of the user's imports these, and the link cannot be shipped.
write({"a/b/tests/__init__.py": ""})
(PROJECT / "a/b/tests/data").symlink_to("/none")
write({f"a/b/m{nth}.py": f"X = 1\ndef more():\n    import m{nth + 1}" for nth in range(500)})
WAYS = ["sys.path.append(f'{here}/src'); from one import X", "sys.path.append(os.path.join(here, 'lib', 'python')); from two import X",
        "sys.path.append(str(pathlib.Path(__file__).resolve().parents[2] / 'top')); from three import X",
        "import paths; from one import X", "from framework import X", "from m0 import X"]
wrong = {}
with Cluster(nodes=2, cpus=1) as cluster:
    for way in WAYS:
        write({"a/b/main.py": f"import os, pathlib, sys\nhere = os.path.dirname(__file__)\ntry: {way}\nexcept ImportError: X = 0\nprint(X)"})
        if (got := cluster.call("run", venv / "bin/python", "--", "a/b/main.py", cwd=PROJECT, limit=150))[:2] != (0, "1\n"):
            wrong[way] = got
verdict(not wrong, f"these went wrong: {wrong}")
