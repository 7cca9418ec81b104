#!/usr/bin/env python3
# Needs root.
"""Each machine has chosen its own uid for the node, as the `useradd` in OPERATIONS.md lets it. All may write in the output folder.

A finished job's files should be published (D5, O1). But one node makes the folder for unfinished files with mode 0700, and others
are then asked to write in it. The job ends with 125. CONTROL=1 gives all nodes one uid.
"""
# Expected to fail.
import os
import shutil
import subprocess

from rig import BIN, SCRATCH, Cluster, skip, verdict
from store_rig import CONTROL, SHARED, allowing

if os.geteuid():
    skip("it needs root")
cluster = Cluster()
(SHARED / "out").mkdir()
for folder in SCRATCH, cluster.folder, cluster.keys, SHARED, SHARED / "out":
    folder.chmod(0o777 if folder.name == "out" else 0o755)
binary = shutil.copy(BIN, SCRATCH)
for nth, node in enumerate(cluster.nodes):
    uid = 61000 + (0 if CONTROL else nth)
    (cluster.folder / node).mkdir()
    subprocess.run(["chown", "-R", str(uid), cluster.folder / node, cluster.keys / node], check=True)
    cluster.wrappers[node] = ["setpriv", f"--reuid={uid}", "--regid=61000", "--clear-groups", "sh", "-c", 'umask 002; exec "$@"', "sh"]
    cluster.commands[node][0] = binary
with allowing(cluster):
    status, _, err = cluster.call("run", f"--output={SHARED.as_uri()}/out", "bash", "--", "-c", "for i in {1..10}; do echo $i > $i.txt; done")
count = len(list(SHARED.glob("out/*.txt")))
verdict((status, count) == (0, 10), f"the job gave {status} and published {count} of 10 files, with {err[-250:]!r}")
