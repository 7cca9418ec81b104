#!/usr/bin/env python3
"""A script that imports its own package `lib`, touches `sys.path` and splits at "/" must not ship the machine's /lib.

The tenant has room for Python, and not for /lib. CONTROL=1 splits at a comma."""
import os
from pathlib import Path

from rig import SCRATCH, Cluster, cannot_tell, skip, verdict

PYTHON = Path("/usr/bin/python3")
if not PYTHON.exists():
    skip("the system has no Python of its own")
mark = "," if os.environ.get("CONTROL") else "/"
(SCRATCH / "lib").mkdir()
(SCRATCH / "lib/util.py").write_text("NAME = 'sample'\n")
(SCRATCH / "main.py").write_text(f'import sys\nsys.path.append(".")\nfrom lib import util\nprint(util.NAME.split("{mark}")[0])\n')
with Cluster(nodes=2) as cluster:
    if cluster.call("tenant", "set", "default", "--max-storage", "256MiB")[0] != 0:
        cannot_tell("the limit was not set")
    status, out, err = cluster.call("run", PYTHON, "main.py", limit=30)
verdict((status, out) == (0, "sample\n"), f"a script of four lines, given 30 s: status {status}, {out.strip()!r}, {err.strip()[-300:]!r}")
