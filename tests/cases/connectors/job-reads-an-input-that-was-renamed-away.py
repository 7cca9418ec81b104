#!/usr/bin/env python3
# Needs root.
"""On NFS, a user puts new data in place with `mv data data.old; mv new data`, and only then submits a job. The nodes still have `data` in their
caches of names. The job must read the new data, or fail by name. With CONTROL=1 the user first waits until those caches have run out."""
from connector_rig import CONTROL, SHARED
from nfs_rig import SERVER, nfs_cluster

# isort: split
import time

from rig import verdict

for folder, word in ("data", "old"), ("new", "new"):
    (SERVER / folder).mkdir()
    (SERVER / folder / "table").write_text(word)
with nfs_cluster(nodes=2) as cluster:
    def run(*flags):
        return cluster.call("run", *flags, f"--input={SHARED.as_uri()}/data/", "cat", "--", "data/table")[:2]
    run("--array=1-16")
    for _ in range(10):  # So that every node has seen it.
        run()
    (SERVER / "data").rename(SERVER / "data.old")
    (SERVER / "new").rename(SERVER / "data")
    time.sleep(32 if CONTROL else 2)
    status, read = run()
verdict(status != 0 or read == "new", f"the job gave {status}, and read the {read} table")
