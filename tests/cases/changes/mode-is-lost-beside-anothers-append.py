#!/usr/bin/env python3
"""One task makes a file private, and another appends to it. It must get both changes.

CONTROL=1 leaves the append out.
"""
import os

from rig import SCRATCH, Cluster, verdict

work = SCRATCH / "work"
work.mkdir()
os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
(work / "patients").write_text("a\n")
(work / "patients").chmod(0o644)
script = f"if [ $TIDEWATER_INDEX = 0 ]; then chmod 600 patients; else {'true' if os.environ.get('CONTROL') else 'echo b >> patients'}; fi"
with Cluster(nodes=2, cpus=1) as cluster:
    status, _, err = cluster.call("run", "--array=0-1", "sh", "--", "-c", script, cwd=work)
mode = (work / "patients").stat().st_mode & 0o777
verdict((status, mode, (work / "patients").read_text()) == (0, 0o600, "a\n" if os.environ.get("CONTROL") else "a\nb\n"), f"run gave {status} and {err!r}, and left the mode {mode:o}")
