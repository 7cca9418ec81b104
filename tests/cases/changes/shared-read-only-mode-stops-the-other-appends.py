#!/usr/bin/env python3
# Needs root.
"""An ordinary user's task makes a table read-only, and two others append to it. Both lines must arrive.

CONTROL=1 has the task give mode 600.
"""
import os
import shutil
import subprocess

from rig import BIN, SCRATCH, Cluster, skip, verdict

if os.geteuid():
    skip("it needs another user")
USER, work = 54321, SCRATCH / "home/work"
work.mkdir(parents=True)
(work / "table").write_text("0\n")
for path in (work.parent, work, work / "table"):
    os.chown(path, USER, USER)
SCRATCH.chmod(0o755)
script = f"if [ $TIDEWATER_INDEX = 0 ]; then chmod {600 if os.environ.get('CONTROL') else 444} table; else echo $TIDEWATER_INDEX >> table; fi"
with Cluster(nodes=2, cpus=1) as cluster:
    config = shutil.copy(cluster.config, work.parent)
    os.chown(config, USER, USER)
    words = [shutil.copy(BIN, SCRATCH), "run", "--array=0-2", "--with=chmod", "sh", "--", "-c", script]
    done = subprocess.run(words, cwd=work, user=USER, group=USER, extra_groups=[], stdin=subprocess.DEVNULL, capture_output=True, text=True, check=False,
                          timeout=120, env={"HOME": str(work.parent), "PATH": "/usr/bin:/bin", "TIDEWATER_CONFIG": config})
lines = sorted((work / "table").read_text().split())
verdict((done.returncode, lines) == (0, ["0", "1", "2"]), f"run gave {done.returncode} and {done.stderr!r}, and left {lines}")
