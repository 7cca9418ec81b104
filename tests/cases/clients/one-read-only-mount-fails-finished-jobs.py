#!/usr/bin/env python3
# Needs root.
"""The shared folder has turned read-only on one node of three. A job that has finished publishes 20 files there.

One machine's bad disk should fail no job (F14, D5), since the other nodes can write. But each call goes to a random node, and
that node's error counts as the store's last word. The job ends with 125. CONTROL=1 leaves the mount writable.
"""
# Expected to fail.
import os
import subprocess

from rig import Cluster, skip, verdict
from store_rig import CONTROL, SHARED, allowing

if os.geteuid():
    skip("it needs root")
cluster = Cluster()
cluster.wrappers["node2"] = ["unshare", "-m", "sh", "-c", f'mount --bind {SHARED} {SHARED} && exec "$@"', "sh"]
with allowing(cluster):
    job = cluster.detach(f"--output={SHARED.as_uri()}/out", "--with=sleep", "bash", "--", "-c", "sleep 4; for i in {1..20}; do echo $i > $i.txt; done")
    if not CONTROL:
        subprocess.run(["nsenter", "-m", "-t", str(cluster.running["node2"].pid), "mount", "-o", "remount,bind,ro", SHARED], check=True)
    status, _, err = cluster.call("wait", job, limit=120)
count = len(list(SHARED.glob("out/*.txt")))
verdict((status, count) == (0, 20), f"the job gave {status} and published {count} of 20 files, with {err!r}")
