#!/usr/bin/env python3
# Expected to fail.
# Needs root.
"""An ordinary user's job rewrites a writable file in a read-only folder, as a native run may. The new bytes must arrive.

CONTROL=1 leaves the folder writable.
"""
import os
import shutil
import subprocess

from rig import BIN, SCRATCH, Cluster, skip, verdict

if os.geteuid():
    skip("it needs another user")
USER, work = 54321, SCRATCH / "home/work"
(work / "fixed").mkdir(parents=True)
(work / "fixed/status").write_text("old\n")
for path in (work.parent, work, work / "fixed", work / "fixed/status"):
    os.chown(path, USER, USER)
SCRATCH.chmod(0o755)
(work / "fixed").chmod(0o755 if os.environ.get("CONTROL") else 0o555)
with Cluster(nodes=2, cpus=1) as cluster:
    config = shutil.copy(cluster.config, work.parent)
    os.chown(config, USER, USER)
    done = subprocess.run([shutil.copy(BIN, SCRATCH), "run", "sh", "--", "-c", "echo new > fixed/status"], cwd=work, user=USER, group=USER, extra_groups=[],
                          stdin=subprocess.DEVNULL, capture_output=True, text=True, check=False, timeout=120,
                          env={"HOME": str(work.parent), "PATH": "/usr/bin:/bin", "TIDEWATER_CONFIG": config})
verdict((done.returncode, (work / "fixed/status").read_text()) == (0, "new\n"), f"run gave {done.returncode} and {done.stderr!r}")
