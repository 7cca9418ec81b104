#!/usr/bin/env python3
"""An ordinary user may pass through a folder, but not list it. A job that asks for a file there must find it, and no other."""
import os
import subprocess

from change_rig import WORK, write
from rig import BIN, Cluster, verdict

write({"shared/list": "x\n", "shared/inner/a": "a\n"})
as_user = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] if os.geteuid() == 0 else []
script = "[ -e shared/list ] && echo yes; [ -e shared/other ] || echo no; cat shared/list shared/inner/*; ls shared || echo unlisted"
with Cluster(nodes=2, cpus=1) as cluster:
    (WORK / "shared").chmod(0o111)
    done = subprocess.run([*as_user, BIN, "run", "bash", "--", "-c", script], cwd=WORK, capture_output=True, text=True, check=False,
                          stdin=subprocess.DEVNULL, env=os.environ | {"TIDEWATER_CONFIG": str(cluster.config)})
    (WORK / "shared").chmod(0o755)
verdict(done.stdout.split() == ["yes", "no", "x", "a", "unlisted"], f"run gave {done.returncode}, {done.stdout!r} and {done.stderr!r}")
