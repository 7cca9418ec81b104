#!/usr/bin/env python3
# Needs root.
"""An input folder has a second file system mounted inside it. One node of three lacks that inner mount.

Each job should see both files, or wait (D2, D3). A job whose listing falls to that node sees one, and succeeds. There are twenty
runs, since that node is chosen at random. CONTROL=1 gives every node the mount.
"""
# Expected to fail.
import os

from rig import Cluster, skip, verdict
from store_rig import CONTROL, SHARED, allowing

if os.geteuid():
    skip("it needs root")
for year in "2025", "2026":
    (SHARED / "runs" / year).mkdir(parents=True)
    (SHARED / "runs" / year / "a.fq").touch()
cluster = Cluster()
if not CONTROL:
    cluster.wrappers["node2"] = ["unshare", "-m", "sh", "-c", f'mount -t tmpfs none {SHARED}/runs/2026 && exec "$@"', "sh"]
with allowing(cluster, f"{SHARED.as_uri()}/runs/2026"):
    runs = [cluster.call("run", f"--input={SHARED.as_uri()}/runs/", "bash", "--", "-c", "set -- runs/*/*; echo $#", limit=8)[:2] for _ in range(20)]
short = runs.count((0, "1\n"))
verdict(short == 0 and (0, "2\n") in runs, f"{short} of 20 jobs succeeded on one file of two")
