#!/usr/bin/env python3
"""Python runs the script and the modules that it would natively, though an input has the same base name, a package has no `__init__.py`, or the script was saved on Windows."""
from stock_rig import SCRATCH, Cluster, debians_python, expect, native, verdict

python = debians_python()
FILES = {
    "run.py": "import helper; print('new', helper.AGE)",
    "helper.py": "AGE = 'new'",
    "old/run.py": "import helper; print('old', helper.AGE)",
    "old/helper.py": "AGE = 'old'",
    "optional.py": "try:\n    from old.helper import AGE\nexcept ImportError:\n    AGE = None\nprint(AGE)",
    "from windows.py": "\ufeffimport os, \\\r\n    helper\r\nprint(helper.AGE)\r\n",
}
(SCRATCH / "old").mkdir()
for name, text in FILES.items():
    (SCRATCH / name).write_bytes(text.encode())
with Cluster() as cluster:
    for given, script in ("old/run.py", "run.py"), ("old/helper.py", "run.py"), ("./old/run.py", "old/run.py"), ("old", "from windows.py"):
        expect(cluster, ["--input", given, python, "--", script], 0, native(python, "-B", script))
    expect(cluster, [python, "--", "optional.py"], 0, "old\n")
verdict(True, "each script gave a native run's output")
