#!/usr/bin/env python3
"""A module that Python finds natively is sent, however it is reached. If its name is only computed, a detached job fails and names it."""
import os

from client_rig import PROJECT, make_venv, write
from rig import Cluster, verdict

venv, packages = make_venv()
write({"editable.pth": f"{PROJECT}/source\n", "lazy.py": "def get():\n    import late\n    return late.X\n", "late.py": "X = 1", "computed.py": "X = 1"}, packages)
write({"pkg/__init__.py": '"""\nimport computed\n"""\nfrom .computed import X\n', "pkg/computed.py": "X = 1", "pkg/x.py": "X = 1"}, packages)
write(dict.fromkeys(["source/edited.py", "relative/near.py", "beside.py", "extra/added.py"], "X = 1") | {"json.py": "raise SystemExit(3)"})
os.environ.update(PYTHONPATH="relative", PATH=f"{venv}/bin:{os.environ['PATH']}")
WAYS = ["from edited import X", "from near import X", "from beside import X", "import lazy; X = lazy.get()",
        "import importlib; X = importlib.import_module('late').X", "import sys; sys.path.append('extra'); from added import X",
        "import pkg.x as y, late; X = y.X * late.X", "from pkg.x import X", "import zoneinfo; zoneinfo.ZoneInfo('Europe/Paris'); X = 1"]


def script(way):
    return f"try: {way}\nexcept ImportError: X = 0\nprint(X)".encode()


def run(way):
    return cluster.call("run", venv / "bin/python3", cwd=PROJECT, input=script(way))


with Cluster(nodes=2, cpus=1) as cluster:
    wrong = {way: got for way in WAYS if (got := run(way))[:2] != (0, "1\n")}
    for words in (["python3", "--", "-c", "import late; from edited import X; print(X)"],
                  ["--with=python3", "bash", "--", "-ec", "python3 -c 'import late'; python3 -m edited; python3 -m pkg.x; echo 1"]):
        if (got := cluster.call("run", *words, cwd=PROJECT))[:2] != (0, "1\n"):
            wrong[words[-1]] = got
    computed = "import pkg; X = __import__('COMPUTED'.lower()).X"
    job = cluster.detach(venv / "bin/python3", cwd=PROJECT, input=script(computed))
    (status, _, err), out = cluster.call("wait", job), cluster.call("logs", job)[1]
    if (got := run(computed))[:2] != (0, "1\n"):
        wrong[computed] = got
verdict(not wrong and (status, out) == (125, "") and "computed.py" in err, f"these went wrong: {wrong}; detached, a computed name gave {status, out, err}")
