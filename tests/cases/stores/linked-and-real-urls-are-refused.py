#!/usr/bin/env python3
# Expected to fail.
"""Inputs that share a base name go by their keys. `latest/table` and `run7/table` must both be readable, though `latest` links to `run7`.

Cause: keys follow links before `remote::check` compares them. CONTROL=1 makes `latest` a folder.
"""
import os

from stores_rig import SCRATCH, SHARED, Cluster, allowing, verdict

work, paths = SCRATCH / "work", [SHARED / "run7/table", SHARED / "latest/table"]
work.mkdir()
(SHARED / "run7").mkdir()
if os.environ.get("CONTROL"):
    (SHARED / "latest").mkdir()
else:
    (SHARED / "latest").symlink_to("run7")
for path in paths:
    path.write_text("1\n")
with allowing(Cluster(nodes=2, cpus=1)) as cluster:
    got = cluster.call("run", *(f"--input={it.as_uri()}" for it in paths), "cat", "--", *paths, cwd=work)
verdict(got[:2] == (0, "1\n1\n"), f"the job gave {got}")
