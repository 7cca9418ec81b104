#!/usr/bin/env python3
"""A job renames a folder of 5,000 files. All must have their new names."""
from change_rig import WORK, texts, write
from rig import Cluster, verdict

write({f"old/{nth}": "" for nth in range(5000)})
with Cluster(nodes=2, cpus=1) as cluster:
    status, _, err = cluster.call("run", "mv", "--", "old", "new", cwd=WORK, limit=120)
names = set(texts())
verdict(status == 0 and names == {f"new/{nth}" for nth in range(5000)}, f"run gave {status} and {err[:200]!r}, and left {len(names)} files")
