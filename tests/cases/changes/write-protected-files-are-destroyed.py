#!/usr/bin/env python3
# Needs root.
"""A user has made `raw` read-only, and a colleague's file lies beside it. A job may harm neither, unless it unlocks the folder.

CONTROL=1 runs the script natively.
"""
import os
import shutil
import subprocess

from rig import BIN, SCRATCH, Cluster, skip, verdict

if os.geteuid():
    skip("it needs two users")
USER, COLLEAGUE = 54321, 54322
work = SCRATCH / "home/work"
(work / "raw").mkdir(parents=True)
(work / "raw/reads").write_text("only copy\n")
(work / "theirs").write_text("only copy\n")
for path in (work.parent, work, work / "raw", work / "raw/reads"):
    os.chown(path, USER, USER)
os.chown(work / "theirs", COLLEAGUE, COLLEAGUE)
for path, mode in (SCRATCH, 0o755), (work / "theirs", 0o644), (work / "raw/reads", 0o444), (work / "raw", 0o555):
    path.chmod(mode)
SCRIPT = """rm -f raw/*; mv raw/reads gone; echo mine > mine; mv mine raw/reads; echo mine > raw/new; echo mine > theirs; echo mine >> theirs
mv raw kept; rm -f kept/*; mv kept raw; chmod u+w raw; echo ran > raw/note; chmod u-w raw; cat raw/note"""
with Cluster(nodes=2, cpus=1) as cluster:
    config = shutil.copy(cluster.config, work.parent)
    os.chown(config, USER, USER)
    words = ["sh"] if os.environ.get("CONTROL") else [shutil.copy(BIN, SCRATCH), "run", "sh", "--"]
    done = subprocess.run([*words, "-c", SCRIPT], cwd=work, user=USER, group=USER, extra_groups=[], stdin=subprocess.DEVNULL, capture_output=True,
                          env={"HOME": str(work.parent), "PATH": "/usr/bin:/bin", "TIDEWATER_CONFIG": config}, text=True, check=False, timeout=120)
lost = [name for name in ("raw/reads", "theirs") if not (work / name).exists() or (work / name).read_text() != "only copy\n"]
names = sorted(os.listdir(work / "raw"))
verdict((done.returncode, lost, names) == (0, [], ["note", "reads"]), f"it gave {done.returncode} and {done.stderr!r}, destroyed {lost}, and left {names}")
