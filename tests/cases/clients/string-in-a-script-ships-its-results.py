#!/usr/bin/env python3
"""A script that uses `importlib` must still be able to append to its log in `results`, a folder that it never imports.

CONTROL=1 imports with a statement."""
import os

from rig import SCRATCH, Cluster, cannot_tell, verdict

(SCRATCH / "results").mkdir()
(SCRATCH / "results/plot.py").write_text("")
(SCRATCH / "results/log").write_text("an earlier run\n")
load = "import json" if os.environ.get("CONTROL") else 'import importlib\nimportlib.import_module("json")'
(SCRATCH / "main.py").write_text(f"""{load}
import os
os.makedirs("results", exist_ok=True)
open("results/log", "a").write("this run")
""")
with Cluster(nodes=2) as cluster:
    status, _, err = cluster.call("run", "--overwrite", "/usr/bin/python3", "main.py", limit=50)
if status != 0 and "PermissionError" not in err:
    cannot_tell(f"status {status}: {err.strip()}")
verdict(status == 0, f"with no --input, the job has status {status}: {err.strip()[:150]!r}")
